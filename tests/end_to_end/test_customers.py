"""Customers on a cluster whose scenario reserves no identifiers for them."""

import contextlib
import json
import re
import runpy
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import pytest
import skylease
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, export_table, wait_until

GENERATED_USER_COUNT = 2 * USER_COUNT
CUSTOMER_HOSTS = ["terminal-host-4", "terminal-host-5"]
SECOND_REGION = f"""
[[populations]]
name = "east"
count = {USER_COUNT}
area = {{ lat_deg = 0, lon_deg = 40, radius_km = 30 }}

[scheduler]
region_user_count = {USER_COUNT}
"""
WEST = {"lat_deg": 0, "lon_deg": -70}
EAST = {"lat_deg": 0, "lon_deg": 110}
MINIMUM = {"min_rate_bps": 64_000}


@pytest.fixture
def cluster(program, tmp_path, request):
    """The optional parameter has further keys of `[scheduler]`."""
    scenario = write_scenario(tmp_path, suffix=SECOND_REGION + getattr(request, "param", ""))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        yield cluster


def wait_for_customer_counts(cluster, expected_counts):
    """Waits until regions 0 (west) and 1 (east), with their parts, serve these counts."""
    def count_customers():
        statuses = client.get_status().regions
        log = (cluster.directory / "logs" / "launcher.log").read_text()
        ancestors = [0, 1]
        # A restarted launcher can repeat a line.
        for change in dict.fromkeys(re.findall(r'layout change: (\{"action":"split".*\})\n', log)):
            ancestors.append(ancestors[json.loads(change)["region"]])
        counts = 2 * [-USER_COUNT]
        for ancestor, status in zip(ancestors, statuses):
            counts[ancestor] += status.user_count or 0
        return counts

    client = cluster.connect_client()
    wait_until(lambda: count_customers() == expected_counts)


def list_settings(client):
    return [(state.user, state.name, state.fleet, state.lon_deg, state.min_rate_bps)
            for state in client.list_terminals()]


def test_customer_moves_across_the_globe_and_reaches_the_history(cluster, run_skylease):
    name = '=Ærø "Express", 7 & +'
    client = cluster.connect_client()
    terminal = client.create_terminal(**WEST, name="draft")
    terminal.request_admission(**MINIMUM, timeout_s=TIMEOUT_S)
    wait_for_customer_counts(cluster, [1, 0])
    terminal.set_name(name)
    assert client.find_terminal("draft") is None
    assert client.find_terminal(name).user == terminal.user == GENERATED_USER_COUNT
    terminal.set_position(**EAST)
    wait_for_customer_counts(cluster, [0, 1])
    served = terminal.wait_until(lambda state: state.granted_rate_bps >= 64_000, TIMEOUT_S)

    for _ in range(2):
        assert client.delete_terminal(terminal.user).admission == "deleted"
    wait_for_customer_counts(cluster, [0, 0])
    for user, text in [(terminal.user, "was deleted"), (terminal.user + 500, "does not exist")]:
        handle = client.get_terminal(user)
        for call in (handle.get_state, handle.release_admission, handle.stream_grants().__next__):
            with pytest.raises(skylease.ApiError, match=f"404.*{text}"):
                call()
    assert list_settings(client) == []
    cluster.run_command("down")
    cluster.start_cluster()
    successor = cluster.connect_client().create_terminal(**WEST, name=name)
    assert successor.user != terminal.user
    cluster.wait_until_time(successor.get_state().time_s + 2)  # A window needs whole epochs.
    cluster.run_command("down")

    reports = cluster.check_safety()
    assert [report["user_count"] for report in reports] == 2 * [GENERATED_USER_COUNT + 1]
    assert [report["populations"]["customers"]["admitted"] for report in reports] == [1, 0]
    arguments = ["explain", cluster.directory, "--json", "--user"]
    explanation = json.loads(run_skylease(*arguments, terminal.user).stdout)
    assert explanation["name"] == name
    [move] = [event for event in explanation["events"] if event["kind"] == "move"]
    assert move["description"].startswith("to 0.0000, 110.0000, region ")
    moved = json.loads(run_skylease(*arguments, terminal.user, "--at", served.time_s).stdout)
    assert moved["lon_deg"] == pytest.approx(EAST["lon_deg"])
    assert "no such terminal" in run_skylease(*arguments, 9999, expected_status=2).stderr
    rows = export_table(run_skylease, cluster.directory, "users")[GENERATED_USER_COUNT:]
    assert [(int(row["user"]), row["name"]) for row in rows] == [
        (terminal.user, "'" + name), (successor.user, "'" + name)]


def test_batches_survive_crashes_and_more_hosts(cluster):
    client = cluster.connect_client()
    created = client.create_terminals(
        {"lat_deg": 0, "lon_deg": -70 - index % 50, "name": f"{index:é>64}", "fleet": 128 * "f",
         "admission": MINIMUM if index % 10 == 0 else {}}
        for index in range(1500))
    users = [state.user for state in created]
    assert [state.name for state in created] == [f"{index:é>64}" for index in range(1500)]
    client.wait_for_answers(128 * "f", TIMEOUT_S)
    wait_for_customer_counts(cluster, [1500, 0])
    client.update_terminals({"user": user, "fleet": "moved", **EAST} for user in users[::5])
    client.update_terminals({"user": user, "release": True} for user in users[1::15])
    client.delete_terminals(users[2::5])
    assert [state.user for state in client.list_terminals("moved")] == sorted(users[::5])
    released = client.list_terminals(admission="released")
    assert [state.user for state in released] == sorted(users[1::15])
    expected_settings = list_settings(client)
    assert [row[0] for row in expected_settings] == sorted(set(users) - set(users[2::5]))

    def check_customers():
        assert list_settings(cluster.connect_client()) == expected_settings
        wait_for_customer_counts(cluster, [800, 300])

    cluster.crash_node(CUSTOMER_HOSTS[0])
    check_customers()
    cluster.crash_launcher()
    check_customers()
    cluster.run_command("down")
    assert "expected at least 2" in cluster.read_error("up", "--customer-hosts", 1)
    cluster.start_cluster("--customer-hosts", 3)
    check_customers()
    client = cluster.connect_client()
    assert client.find_terminal(created[0].name).user == users[0]
    # A creation avoids a host that is slow to answer, as any can be on a loaded machine.
    # CustomerHostChoiceTest asserts the choice among the hosts that answer.
    wait_until(lambda: client.create_terminal(**WEST).user == GENERATED_USER_COUNT + 2_000_000)
    cluster.wait_until_time(client.get_status().time_s + 2)  # A window needs whole epochs.
    cluster.run_command("down")
    cluster.check_safety()


def test_lost_logs_cause_neither_a_reused_identifier_nor_a_leaked_admission(cluster):
    client = cluster.connect_client()
    admitted = client.create_terminals(3 * [{**WEST, "admission": MINIMUM}])
    wait_for_customer_counts(cluster, [3, 0])
    cluster.run_command("fault", "pause", "controller:*")
    client.create_terminals(8 * [WEST])
    inactive_users = {state.user for state in client.list_terminals(admission="inactive")}
    assert len(inactive_users) == 8
    cluster.run_command("down")
    for host in CUSTOMER_HOSTS:
        for name in ("data", "cluster"):
            shutil.rmtree(cluster.directory / name / host)
    cluster.start_cluster()
    client = cluster.connect_client()
    admitted_users = [state.user for state in admitted]
    listed_users = {state.user for state in client.list_terminals()}
    assert listed_users == inactive_users.union(admitted_users)
    new_users = {client.create_terminal(**WEST).user for _ in range(8)}
    assert new_users.isdisjoint(inactive_users.union(admitted_users))
    client.delete_terminals(admitted_users)
    wait_for_customer_counts(cluster, [0, 0])


def test_names_are_unique_across_hosts_and_concurrent_requests(cluster):
    def create_terminal(index):
        try:
            return client.create_terminal(**WEST, name=f"ship {index // 8}").user
        except skylease.ApiError as error:
            assert error.status == 409

    client = cluster.connect_client()
    with ThreadPoolExecutor(16) as executor:
        users = list(filter(None, executor.map(create_terminal, range(80))))
    assert len(users) == 10 and max(users) - min(users) >= 1_000_000
    with pytest.raises(skylease.ApiError, match=f"409.*user {users[0]} already has"):
        client.get_terminal(users[1]).set_name("ship 0")
    with pytest.raises(skylease.BatchError, match="1 of 2 .* index 1: HTTP 409") as failure:
        client.create_terminals([{**WEST, "name": "new"}, {**WEST, "name": "ship 0"}])
    assert failure.value.results[0].user == client.find_terminal("new").user
    with pytest.raises(skylease.BatchError, match=r"2 of 2 .*terminals\[1\].lat_deg"):
        client.create_terminals([WEST, {**WEST, "lat_deg": 91}])
    assert len(list_settings(client)) == 11


# A split ends every stream.
@pytest.mark.parametrize("cluster", ["region_split_factor = 0"], indirect=True, ids=["no_split"])
def test_one_stream_follows_a_fleet(cluster):
    def read_until(expected_states):
        while states != expected_states:
            event = next(events)
            assert event.user != outsider.user
            states[event.name] = (event.admission, event.fleet)

    client = cluster.connect_client()
    outsider = client.create_terminal(**WEST, fleet="other")
    first = client.create_terminal(**WEST, name="first", fleet="a b")
    states = {}
    with contextlib.closing(client.stream_events("a b", timeout_s=TIMEOUT_S)) as events:
        read_until({"first": ("inactive", "a b")})
        outsider.set_fleet("another")
        created = client.create_terminals(
            {**WEST, "name": str(index), "fleet": "a b", "admission": {}} for index in range(600))
        read_until({**states, **{state.name: ("admitted", "a b") for state in created}})
        first.request_admission(4_000_000_000, timeout_s=TIMEOUT_S)
        client.delete_terminal(created[0].user)
        client.get_terminal(created[1].user).set_fleet("")
        read_until({**states, "first": ("refused", "a b"), "0": ("deleted", "a b"),
                    "1": ("admitted", None)})
    events = client.stream_events("another", links=True, timeout_s=TIMEOUT_S)
    with contextlib.closing(events):
        outsider.request_admission(timeout_s=TIMEOUT_S)
        assert next(events).granted_rate_bps == 0
        outsider.set_demand(1_000_000)
        assert any(event.granted_rate_bps for event in events)


def test_batches_set_and_change_service_classes(cluster):
    def get_terms(state):
        return {name: getattr(state, name) for name in old_terms}

    old_terms = {**MINIMUM, "priority": 1, "weight": 2, "max_rate_bps": 500_000}
    new_terms = {"min_rate_bps": 128_000, "priority": 3, "weight": 8, "max_rate_bps": 0}
    client = cluster.connect_client()
    created = client.create_terminals(20 * [{**WEST, "admission": old_terms}])
    wait_until(lambda: len(list(client.list_terminals(admission="admitted"))) == 20)
    with contextlib.closing(client.stream_events(timeout_s=TIMEOUT_S)) as events:
        assert get_terms(next(events)) == old_terms
        requested_terms = [{"min_rate_bps": 4_000_000_000}] + 19 * [new_terms]
        client.update_terminals({"user": state.user, "admission": terms}
                                for state, terms in zip(created, requested_terms))
        assert any(event.change_refusal == "no_capacity" for event in events)
    client.wait_for_answers(timeout_s=TIMEOUT_S)
    assert list(map(get_terms, client.list_terminals())) == [old_terms] + 19 * [new_terms]


def test_client_repeats_only_throttled_elements():
    def make_response(*statuses):
        return {"results": [{"error": {"status": status, "message": ""}} for status in statuses]}

    transport = Mock()
    transport.send_request.side_effect = [
        make_response(404, 429, 429), make_response(409, 429), make_response(503)]
    with pytest.raises(skylease.BatchError) as error:
        skylease.batches.send_batches(transport, "update", [{"user": user} for user in range(3)])
    assert [result.status for result in error.value.results] == [404, 409, 503]
    assert transport.send_request.call_args.args[2] == {"terminals": [{"user": 2}]}


def test_documented_example_runs(cluster, monkeypatch, capsys):
    repository = Path(__file__).resolve().parents[2]
    example = repository / "clients/python/examples/fleet.py"
    assert example.read_text() in (repository / "docs/api.md").read_text()
    monkeypatch.setattr("sys.argv", [example, cluster.directory])
    runpy.run_path(str(example))
    moved, *others = capsys.readouterr().out.splitlines()
    assert re.fullmatch(r"\d+ Tanker 0 (admitted|suspended) -120.0", moved)
    assert len(others) == 99 and all(re.search("admitted|suspended", line) for line in others)
    assert list_settings(cluster.connect_client()) == []


def test_pool_is_used_first_and_has_no_area_limit(program, tmp_path):
    pool = """
        [[populations]]
        name = "customers"
        external = true
        count = 2
        area = { lat_deg = 0, lon_deg = 10, radius_km = 30 }
    """
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path, suffix=pool)) as cluster:
        cluster.start_cluster()
        states = cluster.connect_client().create_terminals(3 * [EAST])
        assert [(state.user - USER_COUNT, state.population) for state in states] == [
            (0, "customers"), (1, "customers"), (2, "customers-2")]
