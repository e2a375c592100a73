"""Measures the registry on five launchers of this machine. See benchmarks/README.md.

Example:
  PYTHONPATH=clients/python python3 benchmarks/registry/measure_registry.py writes reads failover
"""

import argparse
import resource
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from skylease import Client

from http_load import run_load
from keyed_load import REPORT_INTERVAL_S, measure_keyed_writes
from machine_faults import measure_failovers, measure_outage
from machines import NAMES, Cluster, run_cluster, wait_until

sys.path.append(str(Path(__file__).resolve().parents[1]))
from admit_customers import draw_customers  # noqa: E402

CUSTOMERS_PER_HOST = 50_000
CLIENTS_PER_MACHINE = 2
TOWNS_PER_CLIENT = 200


def create_customers(cluster: Cluster, count: int, min_rate_bps: int = 0) -> list[int]:
    """Returns the users, once they have their answers. The name of index N is `0/N`."""
    client = cluster.connect_client(cluster.machines[0])
    created = client.create_terminals(
        {"name": f"0/{index}", "fleet": "0", "lat_deg": index % 7 - 3, "lon_deg": index % 359 - 179,
         "admission": {"min_rate_bps": min_rate_bps}} for index in range(count))
    client.wait_for_answers("0", 60)
    return [state.user for state in created]


def run_requests(cluster: Cluster, request: str, connection_count: int, duration_s: int,
                 definitions: str = "") -> str:
    """`request` has the arguments of `wrk.format`."""
    script = (f'wrk.headers["Authorization"] = "Bearer {cluster.token}"\n{definitions}\n'
              f"function request() return wrk.format({request}) end")
    return run_load([machine.get_url() for machine in cluster.machines], script, connection_count,
                    duration_s)


def measure_lookups(cluster: Cluster, count: int) -> None:
    request = f'"GET", "/v1/terminals?name=0/" .. draw_index({count}) - 1'
    print("name lookups:", run_requests(cluster, request, 5, 3), flush=True)


def measure_requests(cluster: Cluster, arguments: argparse.Namespace) -> None:
    users = create_customers(cluster, 10_000)
    definitions = f"local users = {{{', '.join(map(str, users))}}}"
    path = '"/v1/terminals/" .. users[draw_index(#users)]'
    for count in arguments.connections if "writes" in arguments.measurements else []:
        request = f"""\"PUT", {path} .. "/demand", nil,
                      '{{"demand_bps": ' .. math.random(0, 100000) .. '}}'"""
        result = run_requests(cluster, request, count, arguments.duration_s, definitions)
        print(f"writes, {count} connections: {result}", flush=True)
    if "reads" in arguments.measurements:
        print("reads:", run_requests(cluster, f'"GET", {path}', 5, 3, definitions))
        measure_lookups(cluster, len(users))
        print("cached network:", run_requests(cluster, '"GET", "/v1/network"', 40, 2))
        start_s = time.monotonic()
        count = len(list(cluster.connect_client(cluster.machines[0]).list_terminals()))
        print(f"listing: {count / (time.monotonic() - start_s):.0f} terminals/s", flush=True)


def create_fleet(url: str, token: str, index: int, count: int) -> None:
    customers = draw_customers(count, TOWNS_PER_CLIENT, str(index), index)
    Client(url, token, timeout_s=60).create_terminals(customers)


def measure_admissions(cluster: Cluster, count: int, timeout_s: float) -> None:
    urls = CLIENTS_PER_MACHINE * [machine.get_url() for machine in cluster.machines]
    first = cluster.machines[0]
    initial_count = first.get_status()["users"]["admitted"]
    fleet_size = count // len(urls)
    start_s = time.monotonic()
    with ProcessPoolExecutor(len(urls)) as executor:
        futures = [executor.submit(create_fleet, url, cluster.token, index, fleet_size)
                   for index, url in enumerate(urls)]
    errors = [repr(error)[:200] for future in futures if (error := future.exception())]
    print(f"creation ended after {time.monotonic() - start_s:.1f} s; {len(errors)} failed clients",
          *errors[:1], flush=True)
    while True:
        status = first.get_status()
        users = status["users"]
        admitted_count = users["admitted"] - users["unknown"] - initial_count
        elapsed_s = time.monotonic() - start_s
        if admitted_count >= fleet_size * len(urls) or elapsed_s > timeout_s:
            break
        time.sleep(1)
    print(f"{admitted_count} of {count} admitted after {elapsed_s:.1f} s; "
          f"{status['registry']['customers']} created, {users['refused']} refused")
    measure_lookups(cluster, fleet_size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+",
                        choices=["writes", "keys", "reads", "failover", "outage", "admissions"])
    parser.add_argument("--program", type=Path, default=Path("build/release/skylease"))
    parser.add_argument("--connections", type=int, nargs="+", default=[5000], help="for writes")
    parser.add_argument("--duration-s", type=int, default=15, help="of writes and keys")
    parser.add_argument("--rate", type=int, default=10_000, help="of writes per second, for keys")
    parser.add_argument("--repeats", type=int, default=3, help="of each fault of the leader")
    parser.add_argument("--outage-s", type=float, default=600)
    parser.add_argument("--customers", type=int, default=1_000_000, help="for admissions")
    parser.add_argument("--timeout-s", type=float, default=120, help="of admissions")
    parser.add_argument("--scenario", default="customers.toml", help="for admissions")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    program = arguments.program.resolve()
    if {"writes", "reads"} & set(arguments.measurements):
        with run_cluster(program, "ring.toml") as cluster:
            measure_requests(cluster, arguments)
    if "keys" in arguments.measurements:
        with run_cluster(program, "ring.toml") as cluster:
            measure_keyed_writes(cluster, create_customers(cluster, 10_000), arguments.rate,
                                 max(arguments.duration_s, REPORT_INTERVAL_S))
    if "failover" in arguments.measurements:
        with run_cluster(program, "ring.toml") as cluster:
            measure_failovers(cluster, create_customers(cluster, 200), arguments.repeats)
    if "outage" in arguments.measurements:
        with run_cluster(program, "ring.toml") as cluster:
            create_customers(cluster, 200, min_rate_bps=128_000)
            wait_until(cluster.is_healthy)
            measure_outage(cluster, arguments.outage_s)
    if "admissions" in arguments.measurements:
        host_count = max(len(NAMES), arguments.customers // CUSTOMERS_PER_HOST)
        with run_cluster(program, arguments.scenario, "--customer-hosts", host_count) as cluster:
            measure_admissions(cluster, arguments.customers, arguments.timeout_s)


if __name__ == "__main__":
    main()
