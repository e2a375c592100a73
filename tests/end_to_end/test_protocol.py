"""Black-box tests of messages.proto against node processes."""

import shutil
import time

import pytest

from peer import NO_GATEWAY, PreparedCluster, get_node_key, import_schema, stop_node
from process_cluster import TIMEOUT_S, wait_until
from protocol_peers import (
    GATEWAY,
    MINIMUM,
    RELEASE,
    SATELLITE,
    SHARE,
    Leader,
    ProtocolPeer,
    TerminalHost,
    make_claim,
    make_lease,
)

# The satellite starts above the users, and is high enough to cover them for 10 minutes.
SCENARIO = """
run = { users_per_host = 50 }
shells = [{ satellites = 1, altitude_km = 5000, inclination_deg = 0 }]
gateways = [{ lat_deg = 0, lon_deg = 0 }]
populations = [{ count = 100, area = { lat_deg = 5, lon_deg = 12, radius_km = 1 } }]
"""
CONTROLLERS = [f"controller-{index}" for index in range(3)]
REGISTRY = [f"registry-{index}" for index in range(3)]
OTHER_HOST_USER = 50
MIN_RATE_BPS = 1_000_000
ADMITTED, REFUSED = 0, 1
GRANTED, UNAUTHORIZED = 0, 2
RETRANSMISSION_INTERVAL_S = 0.3


@pytest.fixture
def cluster(program, run_skylease, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    run_skylease("run", tmp_path / "scenario.toml", "--output", tmp_path / "out", "--prepare-only")
    with PreparedCluster(program, tmp_path / "out") as prepared_cluster:
        yield prepared_cluster


@pytest.fixture
def schema(cluster):
    return import_schema("protocol/messages", cluster.directory)


@pytest.fixture
def host(cluster, schema):
    return TerminalHost(cluster, "terminal-host-0", schema)


@pytest.fixture
def nodes(cluster):
    return {name: cluster.start_node(name, "--first-start") for name in (GATEWAY, SATELLITE)}


@pytest.fixture
def leader(cluster, schema, nodes):
    leader = Leader(cluster, "controller-0", schema, term=5)
    leader.confirm_incarnation()
    leader.open_session()
    return leader


@pytest.fixture
def make_request(cluster, nodes):
    """Starts real controllers. Returns a function that builds the request row of a user."""
    nodes.update((name, cluster.start_node(name, "--first-start"))
                 for name in CONTROLLERS + REGISTRY)
    contents = (cluster.directory / "cluster/network.bin").read_bytes()
    network = import_schema("topology/network", cluster.directory).Network.FromString(contents)
    tile = network.subscribers.tile_deltas[0]

    def make_row(user, min_rate_bps=MIN_RATE_BPS):
        report = [user, MIN_RATE_BPS, tile, 0, 95 * 10**4, 192 * 10**4, 0, 0, 0, 0, 0, 0]
        return report + [1, 0, min_rate_bps, 0, 3]

    return make_row


def request_admission(host, request):
    """Repeats `request` until an answer arrives. Returns its user, sequence, kind and rate."""
    deadline = time.monotonic() + TIMEOUT_S
    answer_count = len(host.answers)
    while not (answers := [row for row in host.answers[answer_count:] if row[0] == request[0]]):
        assert time.monotonic() < deadline, f"no answer to user {request[0]} in {TIMEOUT_S} s"
        host.send_message(uplink=host.make_uplink(request))
        host.receive_messages(RETRANSMISSION_INTERVAL_S)
    user, sequence, kind, *_, min_rate_bps, _, _ = answers[0]
    return user, sequence, kind, min_rate_bps


def wait_for_gateway_clock(cluster, schema):
    """The scripted host tells no time, so only the gateway can confirm a restarted satellite's."""
    peer = ProtocolPeer(cluster, CONTROLLERS[2], schema, GATEWAY)

    def is_synchronized():
        peer.send_message(time_request={"nonce": 1})
        return peer.receive_body("time_response").synchronized

    wait_until(is_synchronized)


def test_stale_term_is_rejected_also_after_a_restart(cluster, schema, nodes, leader, host):
    wait_for_gateway_clock(cluster, schema)
    leader.send_plan([make_lease(0, 100, 100)])
    host.wait_for_units(0)
    successor = Leader(cluster, "controller-1", schema, term=7)
    successor.open_session()
    assert list(successor.leases) == [0]

    leader.send_plan([make_lease(1, 100, 100)])
    leader.send_fence()
    for _ in range(2):
        reason, rejection = leader.receive_rejection()
        assert (reason, rejection.term, rejection.highest_term) == ("STALE_TERM", 5, 7)

    nodes[SATELLITE].kill()
    nodes[SATELLITE].wait()
    shutil.rmtree(cluster.directory / "data" / SATELLITE)
    cluster.start_node(SATELLITE)
    # The satellite has forgotten term 7, and no quorum would confirm term 5 again.
    leader.send_plan([make_lease(2, 100, 100)])
    leader.send_fence()
    assert [leader.receive_rejection()[0] for _ in range(2)] == ["WRONG_INCARNATION"] * 2
    successor.confirm_incarnation()
    leader.incarnation = successor.incarnation
    leader.send_plan([make_lease(3, 100, 100)])
    assert leader.receive_rejection()[0] == "STALE_SESSION"

    successor.open_session()
    leader.send_plan([make_lease(4, 100, 100)])
    leader.send_fence()
    assert [leader.receive_rejection()[0] for _ in range(2)] == ["STALE_TERM"] * 2
    successor.send_plan([make_lease(9, 100, 100)])
    host.wait_for_units(9)
    assert host.announced_users == {0, 9}


def test_oversubscribed_plan_grants_no_unit_twice(schema, leader, host):
    minimums = [make_lease(user, 3000, 10_000) for user in range(5)]
    leader.send_plan(minimums + [make_lease(user, 0, 10_000) for user in range(5, 40)])
    reply = leader.receive_body("session_segment", lambda body: body.segment.sequence == 2)
    unmet_users = set(schema.LeaseReport.FromString(reply.segment.payload).claims[::8])
    served_users = set(range(5)) - unmet_users
    assert len(served_users) == 3
    for user in served_users:
        host.wait_for_units(user, 3000)
    units = set().union(*host.units_by_user.values())
    assert units <= {(5, unit) for unit in range(10_000)}

    for user in served_users:
        host.send_claim(make_claim(user, RELEASE))
    leader.send_plan([], removed_users=range(5))
    leader.send_plan([minimums[user] for user in unmet_users])
    for user in unmet_users:
        host.wait_for_units(user, 3000)
    assert not any(map(host.count_units, served_users))


def test_replayed_and_malformed_datagrams_change_nothing(nodes, leader, host):
    first_plan = leader.seal_plan([make_lease(0, 0, 100), make_lease(1, 0, 0)])
    leader.send_datagram(GATEWAY, first_plan)
    host.wait_for_units(0)
    claim = host.seal_claim(make_claim(1, SHARE, cap_units=50))
    host.send_datagram(SATELLITE, claim)
    host.wait_for_units(1)
    host.send_claim(make_claim(1, RELEASE))
    leader.send_plan([], removed_users=[0])

    leader.send_datagram(GATEWAY, first_plan)
    for datagram in claim, claim[:20], host.seal_datagram(SATELLITE, b"\xff\xff"):
        host.send_datagram(SATELLITE, datagram)
    host.send_claim([*make_claim(1, SHARE, cap_units=50), 1])
    leader.send_plan([make_lease(9, 100, 100)])
    host.wait_for_units(9)

    assert (host.count_units(0), host.count_units(1)) == (0, 0)
    metrics = stop_node(nodes[SATELLITE])
    assert metrics["accepted_plans_total"] == 3
    assert metrics["transport_replayed_total"] == metrics["transport_malformed_total"] == 1
    assert metrics["malformed_messages_total"] == 2
    assert stop_node(nodes[GATEWAY])["transport_replayed_total"] == 1


def test_malformed_raft_message_is_counted(cluster, schema):
    replica = ProtocolPeer(cluster, "controller-1", schema, "controller-0")
    controller = cluster.start_node("controller-0", "--first-start")
    replica.send_message(raft=b"\xff\xff")
    replica.send_message(time_request={"nonce": 1})
    replica.receive_body("time_response")
    assert stop_node(controller)["malformed_messages_total"] == 1


def test_repeated_request_admits_once(cluster, nodes, make_request, host):
    expected = (0, 1, ADMITTED, MIN_RATE_BPS)
    assert request_admission(host, make_request(1))[2] == ADMITTED
    for _ in range(20):
        host.send_message(uplink=host.make_uplink(make_request(0)))
    assert request_admission(host, make_request(0)) == expected

    for name in CONTROLLERS:
        nodes[name].kill()
        nodes[name].wait()
    host.receive_messages(1)
    nodes.update((name, cluster.start_node(name)) for name in CONTROLLERS)
    assert request_admission(host, make_request(2))[2] == ADMITTED
    # A controller that had forgotten the admission would grant this other rate.
    assert request_admission(host, make_request(0, 2 * MIN_RATE_BPS)) == expected

    assert len({row for row in host.answers if row[0] == 0 and row[2] <= REFUSED}) == 1
    assert max(stop_node(nodes[name])["ledger_entries"] for name in CONTROLLERS) == 3


def test_host_cannot_request_for_a_user_of_another_host(nodes, make_request, host):
    request_admission(host, make_request(0))
    for claimed_host in range(2):
        uplink = host.make_uplink(make_request(OTHER_HOST_USER), terminal_host=claimed_host)
        host.send_message(uplink=uplink)
    host.send_message(uplink=uplink, source="terminal-host-1")
    request_admission(host, make_request(1))

    metrics = [stop_node(nodes[name]) for name in CONTROLLERS]
    assert max(values["ledger_entries"] for values in metrics) == 2
    assert sum(values["malformed_messages_total"] for values in metrics) == 2
    assert stop_node(nodes[SATELLITE])["transport_forged_total"] == 1


def test_floor_needs_the_token_of_a_real_admission(make_request, host):
    request_admission(host, make_request(0))
    host.wait_for_units(0)
    token = host.tokens[0]
    for user, expected_outcome in (1, UNAUTHORIZED), (0, GRANTED):
        host.send_claim(make_claim(user, MINIMUM, 1, 1), token=[user, *token[1:]])
        reply = host.receive_body("claim_reply", lambda body: body.results)
        assert reply.results[:2] == [user, expected_outcome]


def test_host_cannot_claim_for_a_user_of_another_host(nodes, leader, host):
    standbys = [make_lease(user, 0, 0) for user in (1, OTHER_HOST_USER)]
    leader.send_plan([make_lease(0, 100, 100), *standbys])
    host.wait_for_units(0)
    for user in OTHER_HOST_USER, 1:
        host.send_claim(make_claim(user, SHARE, cap_units=50))
    host.wait_for_units(1)

    metrics = stop_node(nodes[SATELLITE])
    assert metrics["restores"] == metrics["malformed_messages_total"] == 1


def test_host_cannot_act_as_a_controller_or_an_access_node(schema, nodes, leader, host):
    fence = {"term": 99, "session": 1, "confirmed_incarnation": leader.incarnation}
    payload = schema.Message(fence=fence).SerializeToString()
    # The host shares a key with no controller or gateway.
    assert list(host.credential.peer_node_keys) == list(map(get_node_key, [SATELLITE, *REGISTRY]))
    assert (len(host.credential.token_key), len(leader.credential.token_key)) == (0, 16)
    for receiver, source, destination, gateway in (
        (SATELLITE, host.name, SATELLITE, NO_GATEWAY),
        (SATELLITE, "controller-1", SATELLITE, 0),
        (SATELLITE, "controller-1", SATELLITE, NO_GATEWAY),
        (SATELLITE, GATEWAY, SATELLITE, NO_GATEWAY),
        (GATEWAY, "controller-1", SATELLITE, 0),
        (GATEWAY, SATELLITE, "controller-0", 0),
    ):
        datagram = host.seal_datagram(SATELLITE, payload, source, destination, gateway)
        host.send_datagram(receiver, datagram)

    # Term 99 would have made this plan stale.
    leader.send_plan([make_lease(0, 100, 100)])
    host.wait_for_units(0)
    metrics = stop_node(nodes[SATELLITE])
    assert (metrics["malformed_messages_total"], metrics["transport_forged_total"]) == (1, 3)
    assert stop_node(nodes[GATEWAY])["transport_forged_total"] == 2
