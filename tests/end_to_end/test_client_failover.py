"""What the Python client repeats, against servers with scripted responses."""

import contextlib
import json
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
import skylease

STATE = {"time_s": 0, "user": 7, "population": "customers", "admission": "inactive", "reason": None,
         "min_rate_bps": 0, "demand_bps": 0, "lat_deg": 0, "lon_deg": 0, "links": []}
POSITION = {"lat_deg": 0, "lon_deg": 0}
DISCONNECT = None
FREEZE = object()
STOPPED_SERVER = []
REFUSAL = {"reason": "no_capacity", "bottleneck": None, "time_s": 9, **POSITION}


def make_error(status, may_take_effect=False):
    return {"error": {"status": status, "message": "text", "may_take_effect": may_take_effect}}


@pytest.fixture
def start_client():
    """Returns a function from each server's responses to a client and the list of its requests.

    A server repeats its last response. A request is the server's index, the key and the body.
    """
    requests = []

    def start_server(index, responses):
        if responses is STOPPED_SERVER:
            closed_port = stack.enter_context(socket.socket())
            closed_port.bind(("127.0.0.1", 0))
            return f"http://127.0.0.1:{closed_port.getsockname()[1]}"

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "0")
                requests.append((index, self.headers["Idempotency-Key"], body))
                response = responses.pop(0) if len(responses) > 1 else responses[0]
                if response is DISCONNECT:
                    return
                if response is FREEZE:
                    self.rfile.read()
                    return
                self.send_response(response.get("error", {}).get("status", 200))
                self.end_headers()
                self.wfile.write(json.dumps(response).encode())

            do_GET = do_PUT = do_POST

        server = stack.enter_context(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def start(*scripts, timeout_s=60):
        urls = [start_server(*entry) for entry in enumerate(scripts)]
        return skylease.Client(urls, "token", timeout_s), requests

    with contextlib.ExitStack() as stack:
        yield start


def test_change_keeps_its_key_on_the_next_server_which_stays_in_use(start_client):
    client, requests = start_client([DISCONNECT], [STATE])
    for _ in range(2):
        assert client.create_terminal(0, 0).user == STATE["user"]
    indexes, keys, _ = zip(*requests)
    assert indexes == (0, 1, 1) and keys[0] == keys[1] != keys[2]


def test_change_without_effect_is_tried_once_per_server(start_client):
    client, requests = start_client([make_error(503)], [make_error(503)])
    with pytest.raises(skylease.ApiError) as error:
        client.create_terminal(0, 0)
    assert len(requests) == 2 and not error.value.may_take_effect


def test_later_refusal_does_not_hide_an_unknown_outcome(start_client):
    client, _ = start_client([make_error(503, True)], [make_error(503)], timeout_s=2)
    with pytest.raises(skylease.ApiError) as error:
        client.create_terminal(0, 0)
    assert error.value.may_take_effect


def test_batch_with_an_unknown_outcome_is_repeated_whole_even_if_throttled(start_client):
    client, requests = start_client([{"results": results} for results in (
        [STATE, make_error(503, True)], [make_error(503), make_error(429)],
        [make_error(503), STATE])])
    assert len(client.create_terminals([POSITION] * 2)) == 2
    assert requests == [requests[0]] * 3


def test_fault_is_not_repeated(start_client):
    client, requests = start_client([DISCONNECT], [{"nodes": []}])
    with pytest.raises(OSError):
        client.inject_fault("kill", "gateway:a", 1)
    assert [request[:2] for request in requests] == [(0, None)]


def test_calls_without_a_key_skip_a_stopped_server(start_client, tmp_path):
    path = tmp_path / "enrolment.json"
    path.touch(mode=0o644)
    for response, call, expected in [
        ({"token": "text"}, lambda client: client.create_fleet_token("ferries"), "text"),
        ({"nodes": ["a"]}, lambda client: client.inject_fault("kill", "gateway:a", 1), ["a"]),
        ({"host": 3}, lambda client: client.enrol_outside_host("127.0.0.1:9", path), 3),
    ]:
        assert call(start_client(STOPPED_SERVER, [response])[0]) == expected
    assert path.stat().st_mode & 0o777 == 0o600


def test_booking_whose_refusal_was_lost_still_raises_booking_refused(start_client):
    refusal = {"error": {**make_error(409)["error"], "refusal": REFUSAL}}
    client, requests = start_client([DISCONNECT], [make_error(409), refusal])
    with pytest.raises(skylease.BookingRefused) as error:
        client.create_booking(7, {}, {})
    assert error.value.verdict.time_s == REFUSAL["time_s"]
    _, keys, _ = zip(*requests)
    assert keys[0] == keys[1] != keys[2]


def make_page(*states, is_stale=False):
    return {"terminals": list(states), "next_user": None, "is_stale": is_stale}


@pytest.mark.parametrize("read_user", [
    lambda client: client.find_terminal("Tanker").user,
    lambda client: next(client.list_terminals("tankers")).user,
])
def test_stale_listing_is_repeated_on_each_server_until_one_is_current(start_client, read_user):
    stale_page = make_page({**STATE, "user": 1}, is_stale=True)
    client, _ = start_client([stale_page], STOPPED_SERVER, [stale_page, make_page(STATE)])
    assert read_user(client) == STATE["user"]


def test_listing_that_stays_stale_raises_unless_that_is_allowed(start_client):
    client, _ = start_client([make_page(is_stale=True)], timeout_s=1)
    for read in (lambda: client.find_terminal("Tanker"), lambda: list(client.list_terminals()),
                 lambda: client.wait_for_answers(timeout_s=0.3)):
        with pytest.raises(TimeoutError):
            read()
    assert list(client.list_terminals(allow_stale=True)) == []


def test_state_is_stale_only_if_no_server_has_a_current_one(start_client):
    stale_state = {**STATE, "is_stale": True}
    client, _ = start_client([stale_state], [make_error(503), STATE])
    assert [client.get_terminal(7).get_state().is_stale for _ in range(2)] == [True, False]


def test_stale_state_from_before_a_request_is_not_its_answer(start_client):
    client, _ = start_client([
        {**STATE, "admission": "requesting"}, *[{**STATE, "is_stale": True}] * 3,
        {**STATE, "admission": "refused"}])
    assert client.get_terminal(7).request_admission(1000, timeout_s=60).admission == "refused"


def test_wait_leaves_a_frozen_server(start_client, monkeypatch):
    client, _ = start_client([FREEZE], [STATE], timeout_s=1)

    def stream_from_frozen_server(path, timeout_s):
        raise TimeoutError("timed out")
        yield

    monkeypatch.setattr(client.transport, "stream_events", stream_from_frozen_server)
    assert client.get_terminal(7).wait_until(lambda state: True, 60).user == STATE["user"]
