"""A fleet's token reads that fleet and nothing else."""

import collections
import json

import pytest
import skylease
from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import start_ring
from test_api import cluster, description, list_operations  # noqa: F401

FLEET = "Nord.Süd/1"


def create_terminal(client, name, fleet):
    return client.create_terminal(41, -8, name=name, fleet=fleet)


def read_status(call, *arguments):
    with pytest.raises(skylease.ApiError) as error:
        call(*arguments)
    return error.value.status


def test_only_the_marked_operations_accept_the_token(cluster, description):  # noqa: F811
    own = create_terminal(cluster.client, "marked", "own")
    headers = {"Authorization": f"Bearer {cluster.client.create_fleet_token('own')}"}
    for (method, template), operation in list_operations(description).items():
        if operation.get("x-fleet-token") or template == "/healthz":
            continue
        path = template.format_map(collections.defaultdict(int, user=own.user, fleet="own"))
        assert cluster.send_request(method, path, headers=headers)[0] == 403, template
    assert cluster.send_request("GET", "/v1/none", headers=headers)[0] == 403


def test_other_terminals_do_not_exist_for_the_token(cluster):  # noqa: F811
    own = create_terminal(cluster.client, "Own ferry", FLEET)
    other = create_terminal(cluster.client, "Other ferry", FLEET + "x")
    deleted = create_terminal(cluster.client, None, FLEET + "x")
    other.request_admission(64_000, timeout_s=TIMEOUT_S)
    cluster.client.delete_terminal(deleted.user)
    wait_until(lambda: other.get_usage().totals.served_s > 0)
    client = skylease.Client(cluster.url, cluster.client.create_fleet_token(FLEET))

    assert [state.user for state in cluster.client.list_terminals(search="R FER")] == [other.user]
    assert [state.user for state in client.list_terminals()] == [own.user]
    assert [state.user for state in client.list_terminals(search="ferry")] == [own.user]
    assert client.find_terminal("Own ferry").get_usage().fleet == FLEET
    assert client.find_terminal("Other ferry") is None
    assert client.get_fleet_usage(FLEET).fleet == FLEET
    for user in (other.user, deleted.user, deleted.user + 1, 0):
        for suffix in ("", "/grants", "/usage", "/usage?format=csv"):
            with pytest.raises(skylease.ApiError, match=f"404: .* user {user} does not exist$"):
                client.transport.send_request("GET", f"/v1/terminals/{user}{suffix}")
    assert read_status(client.get_fleet_usage, FLEET + "x") == 403
    assert read_status(list, client.list_terminals(FLEET + "x")) == 403
    assert read_status(list, client.stream_events(FLEET + "x")) == 403


def test_streams_reveal_nothing_after_a_terminal_has_left_the_fleet(cluster):  # noqa: F811
    sold = create_terminal(cluster.client, "sold", "seller")
    client = skylease.Client(cluster.url, cluster.client.create_fleet_token("seller"))
    events = client.stream_events(timeout_s=TIMEOUT_S)
    grants = client.get_terminal(sold.user).stream_grants(TIMEOUT_S)
    assert next(events).name == next(grants).name == "sold"
    cluster.client.update_terminals([{"user": sold.user, "fleet": "buyer", "name": "secret"}])
    last = next(events)
    assert (last.admission, last.name, last.fleet, last.lat_deg) == ("deleted", None, None, 0)
    with pytest.raises(skylease.ApiError, match="has left the fleet"):
        next(grants)


def test_changed_expired_and_revoked_tokens_are_refused(program, tmp_path):
    def is_accepted(token):
        try:
            return list(skylease.Client(url, token).list_terminals()) == []
        except skylease.ApiError as error:
            assert error.status == 401
            return False

    with start_ring(program, tmp_path) as (lasting, client):
        url = json.loads((lasting.directory / "api.json").read_text())["url"]
        token = client.create_fleet_token("a")
        prefix, fleet, expiry, tag = token.split(".")
        assert is_accepted(token)
        for parts in [("62", expiry, tag), ("", expiry, tag), ("6", expiry, tag),
                      (fleet, expiry + "0", tag), (fleet, "9" * 30, tag), (fleet, expiry, "")]:
            assert not is_accepted(".".join([prefix, *parts]))
        short_token = client.create_fleet_token("a", lifetime_s=1)
        wait_until(lambda: not is_accepted(short_token))
        lasting.run_command("rotate-token", "--read-only", "--grace-s", 0)
        assert not is_accepted(token) and is_accepted(client.create_fleet_token("a"))
