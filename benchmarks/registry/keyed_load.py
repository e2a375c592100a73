"""Sustains writes with idempotency keys, and tests that each key lasts its 10 minutes."""

import json
import re
import secrets
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from urllib.request import Request, urlopen

from machines import Cluster

BATCH_SIZE = 250
THREAD_COUNT = 96
REPORT_INTERVAL_S = 30
MAX_KEY_AGE_S = 590


def send_change(cluster: Cluster, url: str, body: str, key: str) -> bytes:
    """The Python client parses its responses, which would limit the rate."""
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": key}
    with urlopen(Request(url, body.encode(), headers)) as response:
        return bytes(response.read())


def create_probe(cluster: Cluster, key: str) -> int:
    """Returns the user, which is the same for as long as the registry remembers `key`."""
    url = f"{cluster.machines[-1].get_url()}/v1/terminals"
    return int(json.loads(send_change(cluster, url, '{"lat_deg": 0, "lon_deg": 0}', key))["user"])


def read_peak_memory_mib(cluster: Cluster) -> int:
    """Returns the highest peak of a replica of the registry."""
    directories = [Path(f"/proc/{process_id}") for machine in cluster.machines
                   for process_id in machine.list_process_ids()]
    return max(int(size_kib) >> 10 for directory in directories
               if "registry" in (directory / "cmdline").read_text().split("\0")[:2]
               for size_kib in re.findall(r"VmHWM:\s+(\d+)", (directory / "status").read_text()))


def measure_keyed_writes(cluster: Cluster, users: list[int], rate: int, duration_s: int) -> None:
    urls = [f"{machine.get_url()}/v1/batch/update" for machine in cluster.machines]
    start_s = time.monotonic()

    def write_batch(index: int) -> float:
        """Returns the latency from the time at which the batch was due."""
        first = index * BATCH_SIZE % len(users)
        body = json.dumps({"terminals": [{"user": user, "demand_bps": index}
                                         for user in users[first:first + BATCH_SIZE]]})
        if b'"error"' in send_change(cluster, urls[index % len(urls)], body, str(index)):
            raise RuntimeError(f"batch {index} has a failed change")
        return time.monotonic() - start_s - index * BATCH_SIZE / rate

    probes: list[tuple[float, str, int]] = []

    def print_report(futures: list[Future[float]]) -> None:
        key = secrets.token_hex(16)
        probes.append((time.monotonic(), key, create_probe(cluster, key)))
        probes[:] = [probe for probe in probes if time.monotonic() < probe[0] + MAX_KEY_AGE_S]
        creation_s, oldest_key, user = probes[0]
        age_s = time.monotonic() - creation_s
        result = "remembered" if create_probe(cluster, oldest_key) == user else "FORGOTTEN"
        latencies_s = sorted(future.result() for future in futures if not future.exception())
        print(f"{time.monotonic() - start_s:.0f} s: {len(latencies_s)} of {len(futures)} batches "
              f"confirmed, median {latencies_s[len(latencies_s) // 2]:.2f} s, slowest "
              f"{latencies_s[-1]:.2f} s; a key of {age_s:.0f} s is {result}; term "
              f"{cluster.machines[0].get_status()['registry']['term']}; peak of a replica "
              f"{read_peak_memory_mib(cluster)} MiB", flush=True)

    batch_count = REPORT_INTERVAL_S * rate // BATCH_SIZE
    with ThreadPoolExecutor(THREAD_COUNT) as writers, ThreadPoolExecutor(1) as reporter:
        reports = []
        for interval_index in range(duration_s // REPORT_INTERVAL_S):
            futures = []
            for index in range(interval_index * batch_count, (interval_index + 1) * batch_count):
                time.sleep(max(0.0, start_s + index * BATCH_SIZE / rate - time.monotonic()))
                futures.append(writers.submit(write_batch, index))
            reports.append(reporter.submit(print_report, futures))
        for report in reports:
            report.result()
