"""Scenarios that break a promise in the simulator."""

import subprocess
from pathlib import Path

import pytest
from expected_failure import assert_promise, mark_known_issue
from search_replay import assert_scenario_passes

SEARCH_DIRECTORY = Path(__file__).resolve().parents[2] / "fault_search"
SCENARIO_PATHS = sorted(SEARCH_DIRECTORY.glob("known_failures/*.toml"))


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_stored_scenario_keeps_promises(program, path):
    assert_scenario_passes(program, path)


def assert_disabled_tests_pass(program, directory, test_filter):
    result = subprocess.run(
        [program.parent / f"tests/{directory}/{directory}_test", "--gtest_also_run_disabled_tests",
         f"--gtest_filter={test_filter}"], capture_output=True, text=True)
    assert "from 1 test suite ran" in result.stdout, result.stdout
    assert_promise(result.returncode == 0, result.stdout)


@mark_known_issue("in and after a CPU shortage, single links last until their satellite sets")
def test_cpu_shortage_loses_no_link(program):
    assert_disabled_tests_pass(program, "controller", "CpuShortageTest.DISABLED_NoLinkIsLost/*")


@mark_known_issue("a change at a planned takeover misplaces an outage; timing can hide it")
def test_outages_are_misplaced_by_at_most_one_epoch(program):
    assert_disabled_tests_pass(program, "registry", "*UsageAcrossTakeoversTest.DISABLED_*")
