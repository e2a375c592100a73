#!/usr/bin/env python3
"""Books a week's voyage for each of many ships on a cluster, then times quotes and bookings.

Start the cluster with `skylease run benchmarks/scenarios/booked-ships.toml --output DIRECTORY`.
"""

import argparse
import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import skylease

DAY_S = 86_400
EARTH_RADIUS_KM = 6371
TERMS: skylease.Terms = {"min_rate_bps": 256_000}
Position = tuple[float, float]


def get_distance_km(origin: Position, destination: Position) -> float:
    lat, lon, other_lat, other_lon = map(math.radians, (*origin, *destination))
    cosine = (math.sin(lat) * math.sin(other_lat)
              + math.cos(lat) * math.cos(other_lat) * math.cos(lon - other_lon))
    return EARTH_RADIUS_KM * math.acos(min(1, cosine))


def draw_voyage(ports: list[Position]) -> skylease.Itinerary:
    """Returns 3,000 to 5,000 km in six days, and a day in the destination."""
    while not 3000 <= get_distance_km(*(pair := random.sample(ports, 2))) <= 5000:
        pass
    start_s = random.uniform(0, 14 * DAY_S)
    waypoints: list[skylease.Waypoint] = [
        {"time_s": start_s + day * DAY_S, "lat_deg": lat_deg, "lon_deg": lon_deg}
        for day, (lat_deg, lon_deg) in [(0, pair[0]), (6, pair[1]), (7, pair[1])]
    ]
    return {"waypoints": waypoints, "radius_km": 20, "delay_s": 3 * 3600}


def print_latencies(name: str, count: int, call: Callable[[int], object]) -> None:
    times_ms = []
    for index in range(count):
        start_s = time.monotonic()
        call(index)
        times_ms.append(1000 * (time.monotonic() - start_s))
    times_ms.sort()
    print(f"{name}: median {times_ms[count // 2]:.1f} ms, p99 {times_ms[count * 99 // 100]:.1f} ms,"
          f" longest {times_ms[-1]:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--ships", type=int, default=50_000)
    arguments = parser.parse_args()
    random.seed(1)
    client = skylease.Client.from_directory(arguments.directory)
    ports = [(random.uniform(-55, 55), random.uniform(-179, 179)) for _ in range(300)]
    users = [state.user for state in client.create_terminals(
        {"lat_deg": 41, "lon_deg": -9} for _ in range(arguments.ships))]
    voyages = [draw_voyage(ports) for _ in users]
    start_s = time.monotonic()
    with ThreadPoolExecutor(32) as executor:
        count = sum(1 for _ in executor.map(client.create_booking, users, [TERMS] * len(users),
                                            voyages))
    print(f"{count} bookings in {time.monotonic() - start_s:.0f} s", flush=True)
    print_latencies("quote a position", 1000, lambda _: client.quote_position(
        TERMS, *(angle + random.uniform(-1, 1) for angle in random.choice(ports))))
    print_latencies("book a voyage", 200,
                    lambda index: client.create_booking(users[index], TERMS, draw_voyage(ports)))
    print_latencies("quote a voyage", 50,
                    lambda _: client.quote_itinerary(TERMS, draw_voyage(ports)))


if __name__ == "__main__":
    main()
