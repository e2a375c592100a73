"""Black-box tests of the datagram format against single node processes."""

import stat

import pytest

from peer import HEADER, Peer, PreparedCluster, import_schema, stop_node
from process_cluster import CELL_INDEX, write_scenario

CELL = f"access-node-{CELL_INDEX}"
GATEWAY = "gateway-0"


@pytest.fixture
def cluster(program, run_skylease, tmp_path):
    run_skylease("run", write_scenario(tmp_path, 5), "--output", tmp_path / "out", "--prepare-only")
    with PreparedCluster(program, tmp_path / "out") as prepared_cluster:
        yield prepared_cluster


def seal_plan(peer, payload, source=None):
    return peer.seal_datagram(GATEWAY, payload, source=source, destination=CELL, gateway=0)


def test_key_files_are_private(cluster):
    paths = list((cluster.directory / "cluster/keys").iterdir())
    assert len(paths) == len(cluster.endpoints)
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_gateway_forwards_only_authentic_new_datagrams(cluster):
    controller, cell = Peer(cluster, "controller-0"), Peer(cluster, CELL)
    gateway = cluster.start_node(GATEWAY, "--first-start")
    first = seal_plan(controller, b"first")
    modified = bytearray(seal_plan(controller, b"original"))
    modified[HEADER.size] ^= 1
    for datagram in (
        first,
        first,
        b"",
        seal_plan(controller, bytes(1381)),
        modified,
        seal_plan(controller, b"wrong source", source="controller-1"),
        seal_plan(controller, b"last"),
    ):
        controller.send_datagram(GATEWAY, datagram)

    assert [cell.receive_payload(GATEWAY) for _ in range(2)] == [b"first", b"last"]
    metrics = stop_node(gateway)
    assert metrics["transport_delivered_total"] == 2
    assert metrics["transport_replayed_total"] == 1
    assert metrics["transport_malformed_total"] == 2
    assert metrics["transport_forged_total"] == 2


def test_restarted_node_rejects_a_replay(cluster):
    controller, cell = Peer(cluster, "controller-0"), Peer(cluster, CELL)
    gateway = cluster.start_node(GATEWAY, "--first-start")
    old = seal_plan(controller, b"old")
    controller.send_datagram(GATEWAY, old)
    assert cell.receive_payload(GATEWAY) == b"old"
    gateway.kill()
    gateway.wait()

    gateway = cluster.start_node(GATEWAY)
    controller.send_datagram(GATEWAY, old)
    controller.send_datagram(GATEWAY, seal_plan(controller, b"new"))
    assert cell.receive_payload(GATEWAY) == b"new"
    assert stop_node(gateway)["transport_out_of_window_total"] == 1


def test_nodes_run_without_the_scenario(cluster):
    (cluster.directory / "scenario.bin").unlink()
    messages = import_schema("protocol/messages", cluster.directory)
    gateway = Peer(cluster, GATEWAY)
    controller = cluster.start_node("controller-0", "--first-start")
    request = messages.Message(time_request={"nonce": 77}).SerializeToString()
    gateway.send_datagram("controller-0", gateway.seal_datagram("controller-0", request))
    reply = messages.Message()
    while not reply.HasField("time_response"):
        reply.ParseFromString(gateway.receive_payload("controller-0"))
    assert reply.time_response.nonce == 77
    for process in (controller, cluster.start_node(CELL), cluster.start_node("gateway-1")):
        assert stop_node(process)["transport_send_errors_total"] == 0


def test_node_command_names_bad_input(cluster, run_skylease):
    result = run_skylease("gateway", cluster.directory, "--index", 3, expected_status=2)
    assert "has no gateway-3" in result.stderr
    (cluster.directory / "cluster/keys/gateway-0.keys").write_bytes(b"\xff\xff")
    result = run_skylease("gateway", cluster.directory, "--index", 0, expected_status=2)
    assert "gateway-0.keys" in result.stderr
