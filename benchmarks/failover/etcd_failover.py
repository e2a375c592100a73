"""Measures etcd's time from the kill of its leader to the first committed write."""

import asyncio
import contextlib
import itertools
import json
import random
import socket
import subprocess
import time

from delay_proxy import LOOPBACK, start_delay_proxy

MEMBER_COUNT = 5
REQUEST_TIMEOUT_S = 2
LEADER_TIMEOUT_S = 60
WRITE_INTERVAL_S = 0.005
WRITE_BODY = {"key": "a2V5", "value": "dmFsdWU="}


def find_free_ports(count):
    """Ports are below the ephemeral range, so no connection takes that of a killed member."""
    ports = []
    for port in range(random.randrange(10_000, 19_000), 20_000):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((LOOPBACK, port))
            ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError(f"found only {len(ports)} of {count} free TCP ports")


class Member:
    def __init__(self, name, ports):
        self.name = name
        self.client_port, self.peer_port, self.proxy_port = ports
        self.process = None

    def start_process(self, directory, cluster_options):
        arguments = [
            "etcd",
            f"--name={self.name}",
            f"--data-dir={directory / self.name}",
            f"--listen-client-urls=http://{LOOPBACK}:{self.client_port}",
            f"--advertise-client-urls=http://{LOOPBACK}:{self.client_port}",
            f"--listen-peer-urls=http://{LOOPBACK}:{self.peer_port}",
            f"--initial-advertise-peer-urls=http://{LOOPBACK}:{self.proxy_port}",
            *cluster_options,
        ]
        with open(directory / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(arguments, stdout=log, stderr=log)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    async def post_request(self, path, body):
        """Returns the decoded response, or None after an error or a timeout."""
        text = json.dumps(body)
        request = f"POST /v3/{path} HTTP/1.0\r\nContent-Length: {len(text)}\r\n\r\n{text}"
        with contextlib.suppress(ConnectionError, TimeoutError):
            reader, writer = await asyncio.open_connection(LOOPBACK, self.client_port)
            with contextlib.closing(writer):
                writer.write(request.encode())
                response = await asyncio.wait_for(reader.read(), REQUEST_TIMEOUT_S)
            head, _, content = response.partition(b"\r\n\r\n")
            if head.startswith(b"HTTP/1.0 200"):
                return json.loads(content)
        return None


async def wait_for_leader(members):
    """Returns the leader and its term, once every member has committed a write and follows it."""
    async with asyncio.timeout(LEADER_TIMEOUT_S):
        while True:
            writes = await asyncio.gather(
                *(member.post_request("kv/put", WRITE_BODY) for member in members)
            )
            statuses = await asyncio.gather(
                *(member.post_request("maintenance/status", {}) for member in members)
            )
            if all(writes + statuses):
                leader_ids = {status.get("leader") for status in statuses}
                for member, status in zip(members, statuses):
                    if leader_ids == {status["header"]["member_id"]}:
                        return member, int(status["raftTerm"])
            await asyncio.sleep(0.05)


async def wait_for_write(members, old_term):
    """Sends writes without waiting for answers, since those forwarded to a dead leader are lost."""
    committed = asyncio.Event()

    async def send_write(member):
        response = await member.post_request("kv/put", WRITE_BODY)
        if response and int(response["header"]["raft_term"]) > old_term:
            committed.set()

    writes = []
    async with asyncio.timeout(LEADER_TIMEOUT_S):
        for member in itertools.cycle(members):
            writes.append(asyncio.create_task(send_write(member)))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(committed.wait(), WRITE_INTERVAL_S)
                break
    for write in writes:
        write.cancel()


async def start_members(directory, cleanup, delay_ms, timeout_ms, heartbeat_ms):
    """Returns the members, which `cleanup` stops, and their options."""
    ports = find_free_ports(3 * MEMBER_COUNT)
    members = [Member(f"etcd{index}", ports[index::MEMBER_COUNT]) for index in range(MEMBER_COUNT)]
    peer_urls = (f"{member.name}=http://{LOOPBACK}:{member.proxy_port}" for member in members)
    options = [
        f"--initial-cluster={','.join(peer_urls)}",
        f"--election-timeout={timeout_ms}",
        f"--heartbeat-interval={heartbeat_ms}",
        "--pre-vote",
    ]
    for member in members:
        delay_range_s = [value / 1000 for value in delay_ms]
        proxy = await start_delay_proxy(member.proxy_port, member.peer_port, delay_range_s)
        cleanup.callback(proxy.close)
        member.start_process(directory, options)
        cleanup.callback(member.kill_process)
    return members, options


async def measure_etcd_failovers(directory, kill_count, delay_ms, timeout_ms, heartbeat_ms):
    """Returns the failover times in ms, and the number of terms that began without a kill."""
    times_ms = []
    spurious_term_count = 0
    with contextlib.ExitStack() as cleanup:
        members, options = await start_members(directory, cleanup, delay_ms, timeout_ms,
                                               heartbeat_ms)
        _, elected_term = await wait_for_leader(members)
        while len(times_ms) < kill_count:
            await wait_for_leader(members)
            await asyncio.sleep(random.uniform(0.2, 0.5))
            leader, term = await wait_for_leader(members)
            spurious_term_count += term - elected_term
            kill_time = time.monotonic()
            leader.kill_process()
            survivors = [member for member in members if member is not leader]
            await wait_for_write(survivors, term)
            times_ms.append(1000 * (time.monotonic() - kill_time))
            _, elected_term = await wait_for_leader(survivors)
            leader.start_process(directory, options)
    return times_ms, spurious_term_count
