"""Plays nodes of a prepared cluster against real ones, as docs/formats.md specifies."""

import contextlib
import importlib
import ipaddress
import itertools
import os
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lasting_cluster import SUBNET
from process_cluster import TIMEOUT_S, format_time, read_until, start_process

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
ROLES = ("controller", "access-node", "gateway", "terminal-host", "registry")
HEADER = struct.Struct("<HHIIQq")
NO_GATEWAY = 0xFFFF
FIRST_PORT = 20_000
KEY_BYTES = TAG_BYTES = 16
NONCE_BYTES = 12


def import_schema(name, directory):
    """Compiles src/`name`.proto, which must have no imports, into `directory` and imports it."""
    path = SOURCE_DIRECTORY / f"{name}.proto"
    subprocess.run(["protoc", f"-I{path.parent}", f"--python_out={directory}", path], check=True)
    sys.path.append(str(directory))
    importlib.invalidate_caches()
    return importlib.import_module(f"{path.stem}_pb2")


def get_node_key(name):
    role, index = name.rsplit("-", 1)
    return ROLES.index(role) << 16 | int(index)


class PreparedCluster(contextlib.ExitStack):
    """The result of `run --prepare-only`. Nodes have names such as `access-node-7`."""

    def __init__(self, program, directory):
        super().__init__()
        self.program = program
        self.directory = directory
        self.start_time_s = time.time()
        self.schema = import_schema("runtime/cluster", directory)
        path = directory / "cluster/config.bin"
        config = self.schema.ClusterConfig.FromString(path.read_bytes())
        # Any process can take the prepared ports, which are ephemeral and no longer bound.
        node_count = len(config.ports)
        config.ipv4_addresses[:] = node_count * [int(ipaddress.IPv4Address(f"{SUBNET}.2"))]
        config.ports[:] = range(FIRST_PORT, FIRST_PORT + node_count)
        path.write_bytes(config.SerializeToString())
        self.endpoints = {
            key: (str(ipaddress.IPv4Address(address)), port)
            for key, address, port in zip(config.node_keys, config.ipv4_addresses, config.ports)
        }

    def get_time_us(self):
        return round((time.time() - self.start_time_s) * 1e6)

    def start_node(self, name, *options):
        role, index = name.rsplit("-", 1)
        options = ("--index", index, "--start-time", format_time(self.start_time_s), *options)
        process = self.enter_context(start_process(self.program, role, self.directory, *options))
        read_until(process, "started at")
        return process


def stop_node(process):
    """Returns the node's final metrics."""
    process.terminate()
    fields = read_until(process, "final metrics:").split("final metrics:")[1].split()
    assert process.wait(TIMEOUT_S) == 0
    return {name: float(value) for name, value in (field.split("=") for field in fields)}


class Peer:
    """Holds the socket and the credential of the node `name`."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.sequences = itertools.count(time.time_ns())
        contents = (cluster.directory / f"cluster/keys/{name}.keys").read_bytes()
        self.credential = cluster.schema.Credential.FromString(contents)
        self.socket = cluster.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.socket.bind(cluster.endpoints[get_node_key(name)])
        self.socket.settimeout(TIMEOUT_S)

    def get_pair_key(self, peer):
        offset = list(self.credential.peer_node_keys).index(get_node_key(peer)) * KEY_BYTES
        return self.credential.pair_keys[offset:offset + KEY_BYTES]

    def seal_datagram(self, next_hop, payload, source=None, destination=None, gateway=NO_GATEWAY):
        ends = get_node_key(source or self.name), get_node_key(destination or next_hop)
        header = HEADER.pack(3, gateway, *ends, next(self.sequences), self.cluster.get_time_us())
        nonce = os.urandom(NONCE_BYTES)
        sealed = AESGCM(self.get_pair_key(next_hop)).encrypt(nonce, payload, header)
        return header + sealed[:-TAG_BYTES] + nonce + sealed[-TAG_BYTES:]

    def send_datagram(self, next_hop, datagram):
        self.socket.sendto(datagram, self.cluster.endpoints[get_node_key(next_hop)])

    def receive_payload(self, previous_hop):
        """Returns the next payload at once, whatever its arrival time."""
        datagram = self.socket.recv(2048)
        header, tag = datagram[:HEADER.size], datagram[-TAG_BYTES:]
        body = datagram[HEADER.size:-TAG_BYTES]
        cipher = AESGCM(self.get_pair_key(previous_hop))
        return cipher.decrypt(body[-NONCE_BYTES:], body[:-NONCE_BYTES] + tag, header)
