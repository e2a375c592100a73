"""Prints how fast the requests of a run were admitted, as the terminals saw it.

Example: skylease export out admissions | python3 benchmarks/admission_rate.py
"""

import csv
import math
import sys
from collections import defaultdict


def main():
    times_ms = defaultdict(dict)
    for row in csv.DictReader(sys.stdin):
        user_times_ms, user = times_ms[row["event"]], row["user"]
        user_times_ms[user] = min(float(row["time_ms"]), user_times_ms.get(user, math.inf))
    start_ms = min(times_ms["queued"].values())
    admitted_ms = sorted(times_ms["admitted"].values())
    print(f"{len(admitted_ms):,} of {len(times_ms['queued']):,} users admitted")
    for share in (0.5, 0.95, 1):
        count = math.ceil(len(admitted_ms) * share)
        elapsed_s = (admitted_ms[count - 1] - start_ms) / 1e3
        print(f"{share:4.0%} {elapsed_s:.2f} s after the first request: {count / elapsed_s:,.0f}/s")
    margin = len(admitted_ms) // 20
    elapsed_s = (admitted_ms[-1 - margin] - admitted_ms[margin]) / 1e3
    print(f"from 5% to 95%: {(len(admitted_ms) - 2 * margin) / elapsed_s:,.0f}/s")


if __name__ == "__main__":
    main()
