"""One failing seed of the registry search for each kind of failure, and former failures."""

import os
import subprocess

import pytest
from expected_failure import assert_promise, mark_known_issue

SEEDS = {
    "displacement-at-a-takeover": ("FailedMachines", 7000294),
    "admitted-customer-shows-as-requesting": ("OverlappingFaults", 7000045),
    "requesting-with-a-later-generation": ("OverlappingFaults", 7000381),
    "rank-falls-without-a-move": ("BookedRanks", 62000046),
    "stale-admission-is-not-confirmed": ("OverlappingFaults", 62000052),
    "ledger-entry-without-a-plan-after-a-restore": ("RestoredRegistry", 62000069),
}
FIXED_SEEDS = [("BookedRanks", 7000123), ("BookedRanks", 7000141), ("FailedMachines", 7000090),
               ("FailedMachines", 7000181)]


def run_seed(program, test_prefix, seed):
    result = subprocess.run(
        [program.parent / "tests/registry/registry_test",
         f"--gtest_filter=Seeds/RegistrySearchTest.{test_prefix}*"],
        env=os.environ | {"SKYLEASE_REGISTRY_FIRST_SEED": str(seed),
                          "SKYLEASE_REGISTRY_SEED_COUNT": "1"},
        capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stdout
    return result


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("name", SEEDS)
def test_registry_seed_passes(program, name):
    result = run_seed(program, *SEEDS[name])
    assert_promise(result.returncode == 0, result.stdout)


@pytest.mark.parametrize("test_prefix, seed", FIXED_SEEDS)
def test_fixed_registry_seed_passes(program, test_prefix, seed):
    result = run_seed(program, test_prefix, seed)
    assert result.returncode == 0, result.stdout
