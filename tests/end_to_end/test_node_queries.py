"""The test is the launcher of one node, and forwards queries as if from another machine."""

import socket
import subprocess

import pytest

from lasting_cluster import write_scenario
from process_cluster import TIMEOUT_S

# Serialized messages of src/runtime/launcher.proto.
START_COMMAND = b"\x0a\x00"
QUERIES = {"population_index": b"\x08\x00", "host": b"\x52\x00", "ledger": b"\x82\x01\x00",
           "layout": b"\xa2\x01\x00"}
QUERY_ID = b"\x78\x01"
EMPTY_ANSWER = b"\x12\x00" + QUERY_ID


@pytest.mark.parametrize("query_name", QUERIES)
def test_query_for_another_role_gets_an_empty_answer(program, tmp_path, query_name):
    directory = tmp_path / "run"
    subprocess.run([program, "run", write_scenario(tmp_path), "--output", directory,
                    "--prepare-only"], check=True, timeout=TIMEOUT_S)
    channel, node_channel = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    channel.settimeout(TIMEOUT_S)
    node_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    node_socket.bind(("127.0.0.1", 0))
    # A supervised node inherits its socket and its channel as descriptors 3 and 4.
    arguments = ["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >&2', "sh", program, "gateway",
                 directory, "--index", "0", "--supervised"]
    with node_socket, subprocess.Popen(arguments, stdin=node_socket,
                                       stdout=node_channel) as process, channel:
        node_channel.close()
        assert channel.recv(4096)  # The node has loaded.
        channel.send(START_COMMAND)
        query = QUERIES[query_name]
        channel.send(b"\x1a" + bytes([len(query)]) + query + QUERY_ID)
        assert channel.recv(4096) == EMPTY_ANSWER
    assert process.returncode == 0
