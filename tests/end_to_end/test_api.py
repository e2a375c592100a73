"""The HTTP API and the Python client against a running cluster."""

import contextlib
import json
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import jsonschema
import pytest
import skylease
import yaml
from process_cluster import CELL_INDEX, SAFETY_COUNTERS, TIMEOUT_S, export_table, wait_until
from served_cluster import FIRST_EXTERNAL_USER, start_cluster, write_api_scenario

REPOSITORY = Path(__file__).resolve().parents[2]
OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
POSITION = {"lat_deg": 41, "lon_deg": -8}
UNUSED_TERMINAL = "/v1/terminals/399"


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    with start_cluster(program, tmp_path_factory.mktemp("api")) as started:
        yield started


@pytest.fixture(scope="module")
def description(cluster):
    return yaml.safe_load(cluster.send_request("GET", "/openapi.yaml")[1])


def list_operations(description):
    return {
        (method.upper(), path): operation
        for path, item in description["paths"].items()
        for method, operation in item.items()
        if method != "parameters"
    }


def resolve_strictly(node, description):
    """Inlines references, translates `nullable`, and forbids undocumented properties."""
    if isinstance(node, list):
        return [resolve_strictly(item, description) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        section, name = node["$ref"].split("/")[2:]
        return resolve_strictly(description["components"][section][name], description)
    node = {key: resolve_strictly(value, description) for key, value in node.items()}
    if node.get("type") == "object":
        node.setdefault("additionalProperties", False)
    if node.get("nullable"):
        node["type"] = [node["type"], "null"]
    return node


def test_description_is_valid_and_lists_exactly_the_routes(cluster, description):
    jsonschema.validate(description, json.loads(OPENAPI_SCHEMA.read_text()))
    routes = {(route["method"], route["path"]) for route in cluster.get_json("/v1")["routes"]}
    assert routes == set(list_operations(description))


def test_every_operation_answers_as_described(cluster, description):
    terminal = cluster.client.create_terminal(**POSITION)
    waypoints = [{**POSITION, "time_s": time_s} for time_s in (0, 1000)]
    booking = {"terms": {"min_rate_bps": 64_000}, "itinerary": {"waypoints": waypoints}}
    booking_id = cluster.client.create_booking(terminal.user, **booking).id
    bodies = {
        "getQuote": booking,
        "createBooking": {"user": terminal.user, **booking},
        "changeBooking": booking,
        "followItinerary": booking["itinerary"],
        "createTerminal": {**POSITION, "population": "external"},
        "requestAdmission": {"min_rate_bps": 64_000},
        "setDemand": {"demand_bps": 1_000_000},
        "setPosition": POSITION,
        "updateTerminal": {"name": "described", "fleet": "all"},
        "createTerminals": {"terminals": [{**POSITION, "admission": {"min_rate_bps": 4 * 10**9}}]},
        "updateTerminals": {"terminals": [{"user": 0, "release": True}]},
        "deleteTerminals": {"terminals": [{"user": 0}]},
        "createFleetToken": {"lifetime_s": 60},
        "injectFault": {"action": "cut", "target": ["gateway:c"], "duration_s": 0.2},
    }
    terminal.request_admission(64_000, timeout_s=TIMEOUT_S)
    link = terminal.wait_until(lambda state: state.granted_rate_bps > 0, TIMEOUT_S).links[0]
    wait_until(lambda: cluster.get_json("/v1/timeline")["seconds"])
    operations = list_operations(description)
    deletion = ("DELETE", "/v1/terminals/{user}")
    operations[deletion] = operations.pop(deletion)  # The others need the terminal.
    for (method, template), operation in operations.items():
        if template.startswith("/v1/outside-hosts"):
            continue  # They need customer hosts; see test_outside_hosts.py.
        operation = resolve_strictly(operation, description)
        path = template.format(user=terminal.user, access_node=link.access_node, beam=link.beam,
                               fleet="all", booking=booking_id)
        body = bodies.get(operation["operationId"])
        for content in operation.get("requestBody", {}).get("content", {}).values():
            jsonschema.validate(body, content["schema"])
        with cluster.client.transport.open_response(method, path, body) as response:
            content_type = response.headers.get_content_type()
            content = operation["responses"][str(response.status)]["content"][content_type]
            line = response.readline().decode()
        jsonschema.validate(json.loads(line) if "json" in content_type else line, content["schema"])


def test_server_binds_loopback_and_keeps_its_token_private(cluster):
    assert f"0100007F:{cluster.address[1]:04X} 00000000:0000" in Path("/proc/net/tcp").read_text()
    assert cluster.token_path.stat().st_mode & 0o777 == 0o600
    log = (cluster.directory.parent / "launcher.log").read_text()
    assert cluster.url in log and cluster.token not in log


def test_every_route_needs_the_token(cluster, description):
    values = ["Bearer ", "Bearer " + "0" * 32, f"Bearer {cluster.token}0", cluster.token]
    assert cluster.send_request("GET", "/healthz", headers={}) == (200, '{"status":"ok"}\n')
    for method, path in list_operations(description).keys() - {("GET", "/healthz")}:
        path = path.format(host=0, user=0, access_node=0, beam=0, fleet="all", booking=0)
        for headers in [{}, *({"Authorization": value} for value in values)]:
            assert cluster.send_request(method, path, headers=headers)[0] == 401


BAD_REQUESTS = [
    ("GET /v2", None, 404, "/v2"),
    ("PUT /v1/status", None, 405, "expected GET"),
    ("GET /v1/terminals/400", None, 404, "user = 400"),
    ("GET /v1/terminals/-1", None, 404, "user = -1"),
    ("GET /v1/terminals/%FF", None, 404, "user = "),
    (f"GET /v1/access-nodes/{CELL_INDEX}/beams/1", None, 404, "beam = 1"),
    ("POST /v1/terminals", "{", 400, "not JSON"),
    ("POST /v1/terminals", "[" * 8000 + "]" * 8000, 400, "nested"),
    ("POST /v1/terminals", "[]", 400, "expected an object"),
    ("POST /v1/terminals", " " * 1_100_000, 413, "1048576"),
    ("POST /v1/terminals", " " * 20_000_000, 413, "1048576"),
    ("POST /v1/terminals", [b" " * 20_000] * 60, 413, "exceeds"),  # A list is sent in chunks.
    ("POST /v1/terminals", {"lat_deg": 41}, 400, "lon_deg"),
    ("POST /v1/terminals", {"lat_deg": "41", "lon_deg": -8}, 400, "lat_deg"),
    ("POST /v1/terminals", {"lat_deg": 0, "lon_deg": 100}, 400, "outside the area"),
    ("POST /v1/terminals", {**POSITION, "height_m": 1}, 400, "height_m"),
    ("POST /v1/terminals", {**POSITION, "population": "town"}, 400, "external"),
    ("POST /v1/terminals", {**POSITION, "name": "é" * 65}, 400, "at most 128 bytes"),
    ("POST /v1/terminals", {**POSITION, "name": "a\nb"}, 400, "control characters"),
    ("POST /v1/terminals", {**POSITION, "fleet": 7}, 400, "fleet = 7"),
    ("POST /v1/batch/create", {}, 400, "terminals: expected an array"),
    ("POST /v1/batch/create", {"terminals": [1]}, 400, "1000 objects"),
    ("POST /v1/batch/create", {"terminals": [POSITION] * 1001}, 400, "at most 1000"),
    ("POST /v1/batch/create", {"terminals": [{}] * 200_000}, 400, "more than 4096"),
    ("POST /v1/batch/create", dict.fromkeys(range(50_000), 0), 400, "more than 4096"),
    ("POST /v1/batch/create", {"terminals": [POSITION, {**POSITION, "admission": {"rate": 1}}]},
     400, "terminals[1].admission.rate"),
    ("POST /v1/batch/delete", {"terminals": [{"user": 399}] * 2}, 400, "occurs twice"),
    ("POST /v1/batch/update", {"terminals": [{"user": 400}]}, 400, "terminals[0].user"),
    (f"PATCH {UNUSED_TERMINAL}", {"lon_deg": 1}, 400, "lat_deg"),
    (f"PATCH {UNUSED_TERMINAL}", {"release": True, "admission": {}}, 400, "release = true"),
    ("GET /v1/terminals?limit=-1", None, 400, "from 1 to 10000"),
    ("GET /v1/terminals?admission=happy", None, 400, "expected one of inactive"),
    ("GET /v1/terminals?fleet=", None, 400, "not empty"),
    ("GET /v1/terminals?name=a&fleet=b", None, 400, "cannot be combined"),
    ("GET /v1/events?fleets=a", None, 400, "unknown parameter"),
    ("GET /v1/terminals?limit=1&limit=1", None, 400, "expected one value"),
    ("GET /v1/terminals?name=%zz", None, 400, "percent-encoded"),
    ("POST /v1/terminals", '{"lat_deg": 1, "lon_deg": -8, "lat_deg": 41}', 400, "repeated key"),
    ("POST /v1/terminals", {**POSITION, "dry_run": None}, 400, "dry_run"),
    (f"PATCH {UNUSED_TERMINAL}", {"admission": None}, 400, "admission: unexpected null"),
    (f"PUT {UNUSED_TERMINAL}/admission", {"min_rate_bps": None}, 400, "unexpected null"),
    (f"DELETE {UNUSED_TERMINAL}/admission", {"dry_run": True}, 400, "takes no request body"),
    ("GET /v1/terminals", {"fleet": "a"}, 400, "takes no request body"),
    ("PUT /v1/terminals/0/demand", {"demand_bps": 1}, 409, "not external"),
    (f"PUT {UNUSED_TERMINAL}/demand", {"demand_bps": 1}, 404, "does not exist"),
    (f"PUT {UNUSED_TERMINAL}/demand", {"demand_bps": 2**64 - 1}, 400, "demand_bps"),
    (f"PUT {UNUSED_TERMINAL}/admission", {"max_links": 0}, 400, "max_links"),
    (f"PUT {UNUSED_TERMINAL}/admission", {"protection": "dedicated"}, 400, "min_rate_bps"),
    ("POST /v1/faults", {"action": "kill", "target": "gateway:x"}, 400, "gateway:x"),
    ("POST /v1/faults", {"action": "kill", "target": "*", "at_s": 1}, 400, "at_s"),
    ("POST /v1/faults", {"action": "kill", "target": "*", "disk": "old"}, 400, "disk"),
    ("POST /v1/faults", {"action": "kill", "target": "*", "except": "*"}, 409, "matches no node"),
]


@pytest.mark.parametrize(
    "route, body, expected_status, expected_text", BAD_REQUESTS, ids=lambda value: str(value)[:30]
)
def test_bad_request_gets_a_json_error(cluster, route, body, expected_status, expected_text):
    status, text = cluster.send_request(*route.split(), body)
    error = json.loads(text)["error"]
    assert status == error["status"] == expected_status
    assert expected_text in error["message"]


def test_every_route_refuses_an_unknown_query_parameter(cluster, description):
    for method, path in list_operations(description):
        path = path.format(host=0, user=0, access_node=0, beam=0, fleet="all", booking=0)
        status, text = cluster.send_request(method, f"{path}?dry_run=true")
        assert status == 400 and "query parameter dry_run" in text


@pytest.mark.parametrize("name", ["If-Match", "If-None-Match", "If-Unmodified-Since",
                                  "Content-Encoding"])
def test_unsupported_header_refuses_a_change(cluster, name):
    terminal = cluster.client.create_terminal(**POSITION)
    headers = {"Authorization": f"Bearer {cluster.token}", name: '"1"'}
    status, text = cluster.send_request("DELETE", f"/v1/terminals/{terminal.user}", None, headers)
    assert status == 400 and name.lower() in text.lower()
    assert terminal.get_state().admission == "inactive"


def test_query_values_keep_delimiters_and_null_removes_labels(cluster):
    def list_users(query):
        return [state["user"] for state in cluster.get_json(f"/v1/terminals?{query}")["terminals"]]

    cluster.client.create_terminal(**POSITION, name="A", fleet="acme")
    user = cluster.client.create_terminal(**POSITION, name="A?", fleet="owner=acme").user
    assert list_users("fleet=owner=acme") == list_users("name=A?") == [user]
    _, text = cluster.send_request("PATCH", f"/v1/terminals/{user}", {"fleet": None})
    assert (json.loads(text)["name"], json.loads(text)["fleet"]) == ("A?", None)
    assert cluster.client.update_terminals([{"user": user, "name": None}])[0].name is None


def test_headers_are_bounded(cluster):
    headers = {f"Padding-{index}": "x" * 1000 for index in range(70)}
    assert cluster.send_request("GET", "/", headers=headers)[0] == 400


def test_streams_are_bounded_and_freed_on_disconnect(cluster):
    def open_stream(stack):
        try:
            stream = cluster.client.transport.open_response("GET", "/v1/terminals/0/grants")
            return stack.enter_context(stream).status
        except skylease.ApiError as error:
            assert error.retry_after_s == 1
            return error.status

    for _ in range(2):
        with contextlib.ExitStack() as stack:
            for _ in range(32):
                wait_until(lambda: open_stream(stack) == 200)
            assert open_stream(stack) == 429
            assert cluster.client.get_terminal(0).wait_until(lambda state: state.links, TIMEOUT_S)
            assert cluster.send_request("GET", "/v1")[0] == 200
    with contextlib.ExitStack() as stack:
        wait_until(lambda: open_stream(stack) == 200)


def test_closed_streams_free_their_resources_at_once(cluster):
    for _ in range(200):
        with contextlib.closing(cluster.client.get_terminal(0).stream_grants()) as stream:
            assert next(stream).user == 0


def test_more_threads_than_streams_request_admission(program, tmp_path):
    def admit_terminal(_):
        terminal = cluster.client.create_terminal(**POSITION)
        return terminal.request_admission(timeout_s=TIMEOUT_S).admission

    with start_cluster(program, tmp_path) as cluster, ThreadPoolExecutor(100) as executor:
        assert list(executor.map(admit_terminal, range(100))) == 100 * ["admitted"]


def test_idle_and_slow_connections_lock_nobody_out(cluster):
    with contextlib.ExitStack() as stack:
        for prefix in 250 * (b"", b"GET /v1 HT"):
            stack.enter_context(socket.create_connection(cluster.address)).sendall(prefix)
        assert cluster.send_request("GET", "/v1")[0] == 200


def test_beam_of_an_isolated_node_lists_no_grants(cluster):
    def list_users():
        return cluster.get_json(f"/v1/access-nodes/{CELL_INDEX}/beams/0")["users"]

    with cluster.client.create_terminal(**POSITION) as terminal:
        terminal.request_admission(500_000, timeout_s=TIMEOUT_S)
        wait_until(list_users)
        cluster.client.inject_fault("cut", "cell:town", 10)  # Its leases last longer.
        wait_until(lambda: not list_users())


def test_documented_example_runs(cluster):
    example = REPOSITORY / "clients/python/examples/ferry.py"
    assert example.read_text() in (REPOSITORY / "docs/api.md").read_text()
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "clients/python")}
    output = subprocess.check_output(
        [sys.executable, example, cluster.directory], env=environment, text=True, timeout=TIMEOUT_S
    )
    assert " is admitted" in output
    assert cluster.client.get_terminal(int(output.split()[1])).get_state().admission == "released"


def test_client_reports_a_refusal_a_timeout_and_changed_terms(cluster):
    with cluster.client.create_terminal(**POSITION) as terminal:
        answer = terminal.request_admission(4_000_000_000, timeout_s=TIMEOUT_S)
        assert (answer.admission, answer.reason) == ("refused", "no_capacity")
        with pytest.raises(TimeoutError):
            terminal.wait_until(lambda state: state.admission == "admitted", timeout_s=0.1)
        assert terminal.request_admission(64_000, timeout_s=TIMEOUT_S).min_rate_bps == 64_000
        terminal.wait_until(lambda state: state.admission == "admitted", TIMEOUT_S)
        terminal.set_demand(9_000_000)
        terms = {"min_rate_bps": 500_000, "priority": 2, "weight": 4, "max_rate_bps": 800_000}
        answer = terminal.request_admission(**terms, timeout_s=TIMEOUT_S)
        assert terms.items() <= vars(answer).items()
        assert (answer.change_refusal, answer.demand_bps) == (None, 800_000)
        terminal.wait_until(lambda state: 500_000 <= state.granted_rate_bps < 900_000, TIMEOUT_S)
        answer = terminal.request_admission(4_000_000_000, timeout_s=TIMEOUT_S)
        assert terms.items() <= vars(answer).items()
        assert answer.change_refusal == "no_capacity"
        cluster.client.update_terminals([{"user": terminal.user, "admission": {"weight": 9}}])
        cluster.client.wait_for_answers(timeout_s=TIMEOUT_S)
        assert terminal.get_state().weight == 9
        for key, value in ("priority", 4), ("weight", 0), ("max_rate_bps", 499_999):
            with pytest.raises(skylease.ApiError, match=f"400.*{key} = {value}"):
                terminal.request_admission(500_000, **{key: value})


def test_external_terminal_and_injected_fault_reach_the_history(program, run_skylease, tmp_path):
    with start_cluster(program, tmp_path) as cluster:
        terminal = cluster.client.create_terminal(41.25, -8.5)
        assert terminal.user == FIRST_EXTERNAL_USER
        answer = terminal.request_admission(500_000, max_links=2, timeout_s=TIMEOUT_S)
        assert answer.admission == "admitted"
        terminal.set_position(42.5, -10)
        terminal.set_demand(3_000_000)
        moved = terminal.wait_until(lambda state: state.granted_rate_bps >= 2_500_000, TIMEOUT_S)
        missed_fault = {"action": "kill", "target": "gateway:c", "except": "*"}
        assert cluster.send_request("POST", "/v1/faults", missed_fault)[0] == 409
        assert cluster.client.inject_fault("kill", "gateway:c", 0.5) == ["gateway:c"]
        wait_until(lambda: cluster.get_json("/v1/faults")["faults"][0]["end_s"])
        terminal.release_admission()
        terminal.wait_until(lambda state: not state.links, TIMEOUT_S)

        stream = terminal.stream_grants()
        next(stream)
        assert cluster.stop_launcher() == 3
        with pytest.raises((skylease.ApiError, ConnectionError)):
            list(stream)

    directory = cluster.directory
    assert not list(directory.glob("api.*"))
    check = subprocess.run([program, "check", directory, "--json"], capture_output=True)
    report = json.loads(check.stdout)
    assert [report["violations"][name] for name in SAFETY_COUNTERS] == [0] * len(SAFETY_COUNTERS)
    assert report["invalid_reasons"] == ["the run was interrupted by a signal"]
    assert report["populations"]["external"]["admitted"] == 1
    assert report["user_count"] == len(export_table(run_skylease, directory, "users")) == 291

    def export_columns(table, *columns):
        rows = export_table(run_skylease, directory, table)
        rows = [row for row in rows if row["user"] == str(terminal.user)]
        return [tuple(float(row[column]) for column in columns) for row in rows]

    assert export_columns("users", "lat_deg", "lon_deg", "min_rate_bps") == [(41.25, -8.5, 500_000)]
    assert export_columns("external", "lat_deg", "lon_deg", "max_links")[-1] == (42.5, -10, 2)
    assert export_columns("demand", "demand_bps") == [(500_000,), (3_000_000,), (0,)]
    grants = export_columns("grants", "access_node", "version", "first_unit", "unit_count")
    for link in moved.links:
        for units in link.ranges:
            assert (link.access_node, link.version, units.first_unit, units.unit_count) in grants
    assert [row["node"] for row in export_table(run_skylease, directory, "faults")] == ["gateway:c"]
    arguments = ["--user", terminal.user, "--at", round(moved.time_s + 0.2, 1)]
    assert "42.5000, -10.0000" in run_skylease("explain", directory, *arguments).stdout


def test_token_file_is_kept_and_identifiers_are_used_once(program, tmp_path):
    token_path = tmp_path / "token"
    token_path.touch(0o600)
    token_path.write_text("t" * 32 + "\n")
    with start_cluster(program, tmp_path, "--token-file", token_path) as cluster:
        assert cluster.token == "t" * 32
        users = [cluster.client.create_terminal(**POSITION).user for _ in range(110)]
        assert users == list(range(FIRST_EXTERNAL_USER, 400))
        with pytest.raises(skylease.ApiError, match="409.*all 110 identifiers"):
            cluster.client.create_terminal(**POSITION)
        cluster.stop_launcher()
    assert token_path.exists()


def test_bad_options_start_no_node(cluster, run_skylease, tmp_path):
    def read_error(*options):
        arguments = ["run", write_api_scenario(tmp_path), "--output", tmp_path / "out", *options]
        return run_skylease(*arguments, expected_status=2).stderr

    assert "in use" in read_error("--http-port", cluster.address[1])
    token_path = tmp_path / "token"
    token_path.write_text("short")
    token_path.chmod(0o644)
    assert "mode 0644" in read_error("--token-file", token_path)
    token_path.chmod(0o600)
    assert "expected 32" in read_error("--token-file", token_path)
    assert not (tmp_path / "out").exists()
