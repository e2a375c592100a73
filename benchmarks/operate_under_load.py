"""Operates a loaded cluster, restores its backup, and prints the checker's verdicts.

Usage: operate_under_load.py PROGRAM SCENARIO OUTPUT_DIRECTORY
"""

import argparse
import csv
import json
import math
import subprocess
import sys
import time
from pathlib import Path

SETTLING_S = 25
UPDATE_LEAD_S = 40


def run_command(program: Path, name: str, state: Path, *arguments: str | Path) -> str:
    start_s = time.monotonic()
    output = subprocess.run([program, name, "--state", state, *arguments], check=True, text=True,
                            stdout=subprocess.PIPE).stdout
    print(f"{name}: {time.monotonic() - start_s:.1f} s: {output.splitlines()[0]}", flush=True)
    return output


def write_sites(path: Path, sites: dict[str, dict[str, float]], lon_offset_deg: float) -> Path:
    """`sites` maps names to Earth-fixed positions."""
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["name", "lat", "lon"])
        for name, position in sites.items():
            x, y, z = (position[axis] for axis in "xyz")
            lon_deg = (math.degrees(math.atan2(y, x)) + lon_offset_deg + 180) % 360 - 180
            writer.writerow([name, math.degrees(math.atan2(z, math.hypot(x, y))), lon_deg])
    return path


def make_update_options(state: Path, directory: Path) -> list[str | Path]:
    """Replaces every tenth satellite and cell, and moves every second gateway by 5 degrees."""
    scenario = json.loads((state / "scenario.bin").read_text())
    satellites, cells = scenario["satellites"][::10], scenario["ground_cells"][::10]
    (directory / "shell.toml").write_text(
        f"shells = [{{ name = 'new', satellites = {len(satellites)}, raan_offset_deg = 4 }}]")
    gateways = {site["name"]: site["position"] for site in scenario["gateways"][::2]}
    new_cells = {"new-" + site["name"]: site["position"] for site in cells}
    return ["--shells", directory / "shell.toml",
            "--gateways", write_sites(directory / "gateways.csv", gateways, 5),
            "--cells", write_sites(directory / "cells.csv", new_cells, 0),
            "--retire", *("satellite:" + node["name"] for node in satellites),
            *("cell:" + node["name"] for node in cells)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("program", "scenario", "output_directory"):
        parser.add_argument(name, type=Path)
    arguments = parser.parse_args()
    program, directory = arguments.program, arguments.output_directory
    directory.mkdir(parents=True)
    state, restored = directory / "state", directory / "restored"
    try:
        run_command(program, "up", state, arguments.scenario)
        time.sleep(SETTLING_S)
        epoch = json.loads(run_command(program, "status", state, "--json"))["epoch"]
        update_time_s = time.monotonic() + UPDATE_LEAD_S
        run_command(program, "apply", state, *make_update_options(state, directory),
                    "--epoch", str(epoch + 10 * UPDATE_LEAD_S))
        run_command(program, "rotate-keys", state)
        run_command(program, "backup", state, "--output", directory / "backup")
        time.sleep(max(0, update_time_s + SETTLING_S - time.monotonic()))
    finally:
        run_command(program, "down", state)
    run_command(program, "restore", restored, directory / "backup")
    try:
        restored_time_s = json.loads(run_command(program, "up", restored, "--json"))["time_s"] + 1
        time.sleep(SETTLING_S)
    finally:
        run_command(program, "down", restored)
    # The restored directory lacks the earlier history, so only its own window can pass.
    return max(subprocess.run([program, "check", *options]).returncode
               for options in ([state], [restored, "--at", str(restored_time_s)]))


if __name__ == "__main__":
    sys.exit(main())
