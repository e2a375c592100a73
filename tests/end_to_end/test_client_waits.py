"""`wait_for_answers` against scripted listings, and `wait_until`."""

import itertools
from urllib.parse import parse_qsl, urlsplit

import pytest
import skylease
from ring_cluster import start_ring

PAGE_SIZE = 3
USER_COUNT = 1000


@pytest.fixture(scope="module")
def requesting_state(program, tmp_path_factory):
    """The JSON of a terminal whose request has no answer."""
    with start_ring(program, tmp_path_factory.mktemp("cluster")) as (_, client):
        user = client.create_terminal(70, 10).user
        state = client.transport.send_request("GET", f"/v1/terminals/{user}")
    return {**state, "admission": "requesting"}


def make_client(monkeypatch, state, list_requesting_users):
    """`list_requesting_users` gets the number of sleeps so far, each of which takes 0.2 s."""
    sleeps = []
    monkeypatch.setattr("time.sleep", sleeps.append)
    monkeypatch.setattr("time.monotonic", lambda: sum(sleeps))

    def read_page(path, timeout_s, limit=PAGE_SIZE):
        query = dict(parse_qsl(urlsplit(path).query))
        users = [user for user in list_requesting_users(len(sleeps))
                 if user >= int(query["first_user"]) and query["admission"] == "requesting"]
        return {"terminals": [{**state, "user": user} for user in users[:limit]],
                "next_user": next(itertools.islice(users, limit, None), None)}

    client = skylease.Client("http://127.0.0.1:1", "token")
    monkeypatch.setattr(client.transport, "read_current", read_page)
    return client


def test_repeats_of_refused_requests_do_not_prolong_the_wait(monkeypatch, requesting_state):
    client = make_client(monkeypatch, requesting_state, lambda step: [step % USER_COUNT])
    client.wait_for_answers()


def test_unanswered_request_among_repeats_times_out(monkeypatch, requesting_state):
    unanswered_user = 12

    def list_requesting_users(step):
        # In step 1, repeats push `unanswered_user` out of the first page.
        return {0: [0, 5, unanswered_user], 1: [1, 2, 3, unanswered_user]}.get(
            step, [unanswered_user])

    client = make_client(monkeypatch, requesting_state, list_requesting_users)
    with pytest.raises(TimeoutError, match=f"user {unanswered_user} "):
        client.wait_for_answers()


def test_wait_until_notices_a_move_that_changes_no_link(program, tmp_path):
    with start_ring(program, tmp_path) as (_, client):
        terminal = client.create_terminal(0, 10)

        def has_moved(state):
            if state.lon_deg < 11:
                client.update_terminals([{"user": terminal.user, "lat_deg": 0, "lon_deg": 12}])
            return state.lon_deg > 11

        assert terminal.wait_until(has_moved, timeout_s=20).lon_deg == pytest.approx(12)
