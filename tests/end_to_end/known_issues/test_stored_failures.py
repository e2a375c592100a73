"""Scenarios and seeds that break a promise in the simulator."""

import subprocess
from pathlib import Path

import pytest
from expected_failure import assert_promise, mark_known_issue
from search_replay import assert_search_passes

SEARCH_DIRECTORY = Path(__file__).resolve().parents[2] / "fault_search"
SEEDS = {
    "several": (4100364,),
    "uplink-single": (46, 50),
    "low-limits": (3866,),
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


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("name", REPLAYS)
def test_stored_scenario_keeps_promises(program, name):
    assert_search_passes(program, *REPLAYS[name])


def assert_disabled_tests_pass(program, directory, test_filter):
    result = subprocess.run(
        [program.parent / f"tests/{directory}/{directory}_test", "--gtest_also_run_disabled_tests",
         f"--gtest_filter={test_filter}"], capture_output=True, text=True)
    assert "from 1 test suite ran" in result.stdout, result.stdout
    assert_promise(result.returncode == 0, result.stdout)


@mark_known_issue("in and after a CPU shortage, single links last until their satellite sets")
def test_cpu_shortage_loses_no_link(program):
    assert_disabled_tests_pass(program, "controller", "CpuShortageTest.DISABLED_NoLinkIsLost/*")
