#!/usr/bin/python3
"""Compares `skylease capacity` with a simulation, on random networks with existing customers.

Each seed asks twice about a new population: for `capacity`, which is then simulated as the
population's size, and for `admitted` of a population that is half as large again. The latter is
also simulated with other arrival times, which shows how much the cluster's own result varies.
Errors are shares of the area's capacity: the new population's `capacity` without the customers.
docs/capacity.md promises that a run admits at most 3% of it less.

Example: capacity_agreement.py --program build/release/skylease --count 50 --jobs 4
"""

import argparse
import json
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

TOLERANCE = 0.03
# A terminal repeats a request at most 20 s after its refusal.
RUN = "run.duration_s = 34\n"
LATE_ARRIVAL = "arrival_s = [8, 10]\n"
SIMULTANEOUS_ARRIVAL = "arrival_s = 8\n"


class Comparison(NamedTuple):
    predicted_count: int
    simulated_count: int
    area_capacity: int

    def compute_error(self) -> float:
        return (self.predicted_count - self.simulated_count) / max(self.area_capacity, 1)


def draw_network(generator: random.Random, lat_deg: float) -> str:
    plane_count, satellites_per_plane, altitude_km = generator.choice(
        [(20, 20, 1200), (12, 16, 2000), (24, 25, 800)])
    beam_rows = generator.choice([1, 2, 4])
    feeder = generator.choice(["", "", ", feeder_gbps = 1"])
    gateway_limit = generator.choice(["", "", "", "capacity_gbps = 1\n"])
    return (
        f'payloads = [{{ name = "p", beam_columns = {beam_rows}, '
        f"beam_rows = {beam_rows}{feeder} }}]\n"
        f'shells = [{{ payload = "p", satellites = {plane_count * satellites_per_plane}, '
        f"planes = {plane_count}, phasing = 1, altitude_km = {altitude_km} }}]\n"
        + "".join(f'[[gateways]]\nzone = "z{index}"\nlat_deg = {lat_deg}\nlon_deg = {8 * index}\n'
                  + gateway_limit for index in range(3)))


def draw_population(generator: random.Random, name: str, lat_deg: float, lon_deg: float) -> str:
    """Returns a [[populations]] entry without `count` and `arrival_s`."""
    return (f'[[populations]]\nname = "{name}"\n'
            f"min_rate_kbps = {generator.choice([1000, 2000, 5000])}\n"
            f"area = {{ lat_deg = {lat_deg}, lon_deg = {lon_deg}, "
            f"radius_km = {generator.choice([10, 30, 100])} }}\n")


def compare_seed(program: Path, seed: int) -> tuple[Comparison, ...]:
    generator = random.Random(seed)
    lat_deg = generator.uniform(-45, 45)
    network = RUN + draw_network(generator, lat_deg)
    text = network + draw_population(generator, "town", lat_deg, 8)
    new_population = draw_population(generator, "new", lat_deg, 8 + generator.choice([0, 0, 1, 5]))
    with tempfile.TemporaryDirectory() as directory:
        def run_command(command: str, scenario: str, *options: str) -> Any:
            path = Path(directory, "scenario.toml")
            path.write_text(scenario)
            result = subprocess.run([program, command, path, "--json", *options],
                                    capture_output=True, text=True)
            # Status 1 is a broken promise, which does not affect the counts.
            if result.returncode > 1:
                raise RuntimeError(f"seed {seed}: {result.stderr}")
            return json.loads(result.stdout)

        def estimate_capacity(name: str, scenario: str) -> Any:
            return run_command("capacity", scenario, "--population", name, "--horizon-h", "0")

        def count_admissions(scenario: str) -> int:
            report = run_command("simulate", scenario, "--threads", "1",
                                 "--output", f"{directory}/output")
            return int(report["populations"]["new"]["admitted_minimums"])

        total_count = estimate_capacity("town", text + "count = 50\n")["capacity"]
        town_count = max(1, round(total_count * generator.uniform(0.2, 0.9)))
        text += f"count = {town_count}\narrival_s = [0, 5]\n{new_population}"
        capacity = estimate_capacity("new", text + "count = 50\n")["capacity"]
        full = f"{text}count = {max(capacity, 1)}\n"
        overfull = f"{text}count = {capacity * 3 // 2 + 1}\n"
        admitted_count = estimate_capacity("new", overfull)["admitted"]
        simulated_count = count_admissions(overfull + LATE_ARRIVAL)
        area_capacity = estimate_capacity(
            "new", f"{network}{new_population}count = 50\n")["capacity"]
        return (Comparison(capacity, count_admissions(full + LATE_ARRIVAL), area_capacity),
                Comparison(admitted_count, simulated_count, area_capacity),
                Comparison(count_admissions(overfull + SIMULTANEOUS_ARRIVAL), simulated_count,
                           area_capacity))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default="build/release/skylease")
    parser.add_argument("--seed", type=int, default=1, help="first seed")
    parser.add_argument("--count", type=int, default=50, help="number of networks")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.count)
    rows = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for seed, row in zip(seeds, pool.map(partial(compare_seed, arguments.program), seeds)):
            rows.append(row)
            print(f"seed {seed}: the area holds {row[0].area_capacity};", "; ".join(
                f"{entry.predicted_count} against {entry.simulated_count} "
                f"({entry.compute_error():+.1%})" for entry in row), flush=True)
    for name, comparisons in zip(("capacity", "admitted", "second simulation"), zip(*rows)):
        errors = [comparison.compute_error() for comparison in comparisons]
        print(f"{name}: {sum(error > TOLERANCE for error in errors)} of {len(errors)} are over "
              f"{TOLERANCE:.0%} too high; errors from {min(errors):+.1%} to {max(errors):+.1%}")


if __name__ == "__main__":
    main()
