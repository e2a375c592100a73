"""Scenarios and seeds that break a promise in the simulator."""

import re
import subprocess
from pathlib import Path

import pytest
from expected_failure import assert_promise, mark_known_issue
from process_cluster import SAFETY_COUNTERS

SEARCH_DIRECTORY = Path(__file__).resolve().parents[2] / "fault_search"
SEEDS = {
    "several": (5047, 4100364, 640041, 640178, 920005, 1100053, 1100141),
    "low-limits": (1237, 2155, 3866),
}
REPLAYS = {
    **{path.stem: ("--replay", path)
       for path in sorted(SEARCH_DIRECTORY.glob("known_failures/*.toml"))},
    **{f"{name}-{seed}": ("--class", name, "--seed", seed, "--count", 1)
       for name, seeds in SEEDS.items() for seed in seeds},
    "leaders_pause_on_lossy_relay-4": (
        "--replay", SEARCH_DIRECTORY / "known_failures/leaders_pause_on_lossy_relay.toml",
        "--reseeds", 1, "--seed", 4),
}


def assert_search_passes(program, *arguments):
    result = subprocess.run([program.with_name("fault_search"), *map(str, arguments)],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    # Some stored failures are an `overcommit`.
    unexpected = "|".join({"exception", "signal", *SAFETY_COUNTERS} - {"overcommit"})
    assert not re.search(rf"({unexpected})=\d", result.stdout), result.stdout
    assert_promise(result.returncode == 0, result.stdout)


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("name", REPLAYS)
def test_stored_scenario_keeps_promises(program, name):
    assert_search_passes(program, *REPLAYS[name])
