"""Times reads of the service records that `prepare_usage` has written.

Example:
  skylease up benchmarks/scenarios/customers.toml --state state
  build/release/benchmarks/prepare_usage state --first-user FIRST_CUSTOMER
  PYTHONPATH=clients/python python3 benchmarks/read_usage.py state
"""

import argparse
import datetime
import time

from skylease import Client

REPEAT_COUNT = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("state_directory")
    parser.add_argument("--days", type=int, default=31)
    arguments = parser.parse_args()
    client = Client.from_directory(arguments.state_directory)
    start = datetime.date.fromisoformat(
        client.transport.send_request("GET", "/v1/network")["start"][:10])
    for query in ("format=json", "format=csv&table=days", "format=csv&table=outages"):
        times_s = []
        for index in range(REPEAT_COUNT):
            last_day = start - datetime.timedelta(1 + index * arguments.days)
            first_day = last_day - datetime.timedelta(arguments.days - 1)
            start_s = time.monotonic()
            text = client.transport.read_text(
                f"/v1/fleets/benchmark/usage?from={first_day}&to={last_day}&{query}")
            times_s.append(time.monotonic() - start_s)
        print(f"{query}: {len(text) / 1e6:.1f} MB in {min(times_s):.2f} to {max(times_s):.2f} s")


if __name__ == "__main__":
    main()
