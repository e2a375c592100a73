"""Times how long the Python client takes to create and admit named customers on a running cluster.

Example:
  skylease up benchmarks/scenarios/customers.toml --state state
  PYTHONPATH=clients/python python3 benchmarks/admit_customers.py state
"""

import argparse
import math
import random
import sys
import time
from collections import Counter

from skylease import Client, NewTerminal

MIN_RATE_BPS = 256_000
MIN_RATE_SHARE = 0.2
MAX_LATITUDE_DEG = 55
TOWN_RADIUS_DEG = 0.3


def draw_customers(count: int, town_count: int, fleet: str, seed: int) -> list[NewTerminal]:
    """Draws each customer in one of `town_count` towns, which are uniform on the globe."""
    generator = random.Random(seed)
    max_sine = math.sin(math.radians(MAX_LATITUDE_DEG))
    towns = [
        (math.degrees(math.asin(generator.uniform(-max_sine, max_sine))),
         generator.uniform(-179, 179))
        for _ in range(town_count)
    ]
    return [
        {
            "name": f"{fleet}/{index}",
            "fleet": fleet,
            "lat_deg": lat_deg + generator.uniform(-TOWN_RADIUS_DEG, TOWN_RADIUS_DEG),
            "lon_deg": lon_deg + generator.uniform(-TOWN_RADIUS_DEG, TOWN_RADIUS_DEG),
            "admission": {"min_rate_bps": MIN_RATE_BPS * (generator.random() < MIN_RATE_SHARE)},
        }
        for index, (lat_deg, lon_deg) in enumerate(generator.choices(towns, k=count))
    ]


def wait_for_admissions(client: Client, fleet: str, deadline_s: float) -> None:
    """A refused terminal repeats its request, so a refusal costs time."""
    while time.monotonic() < deadline_s:
        client.wait_for_answers(fleet, deadline_s - time.monotonic())
        if not any(any(client.list_terminals(fleet, state)) for state in ("refused", "requesting")):
            return
        time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory")
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--towns", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout-s", type=float, default=60)
    parser.add_argument("--move", action="store_true", help="then move all to their antipodes")
    arguments = parser.parse_args()
    client = Client.from_directory(arguments.state_directory)
    fleet = f"benchmark-{arguments.seed}"
    customers = draw_customers(arguments.count, arguments.towns, fleet, arguments.seed)

    start_s = time.monotonic()
    created = client.create_terminals(customers)
    print(f"created and durable after {time.monotonic() - start_s:.2f} s")
    wait_for_admissions(client, fleet, start_s + arguments.timeout_s)
    elapsed_s = time.monotonic() - start_s

    listed = list(client.list_terminals(fleet))
    counts = Counter(state.admission for state in listed)
    print(f"{counts['admitted']:,} of {arguments.count:,} admitted after {elapsed_s:.2f} s")
    expected_names = {state.user: customer["name"] for state, customer in zip(created, customers)}
    if {state.user: state.name for state in listed} != expected_names:
        sys.exit("the listed customers differ from the created ones")
    if counts["admitted"] != arguments.count:
        sys.exit(f"not all customers are admitted: {dict(counts)}")
    if arguments.move:
        start_s = time.monotonic()
        client.update_terminals(
            {"user": state.user, "lat_deg": -state.lat_deg, "lon_deg": state.lon_deg % 360 - 180}
            for state in listed
        )
        print(f"moved after {time.monotonic() - start_s:.2f} s")


if __name__ == "__main__":
    main()
