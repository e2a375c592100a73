"""Seeds in which the registry search has failed."""

import os
import subprocess

import pytest

SEEDS = {
    "BookedRanks": [7000123, 7000141, 62000046, 81000063],
    "BookingsTake": [81000075],
    "FailedMachines": [7000090, 7000181, 7000294, 81000130],
    "OverlappingFaults": [7000045, 7000381, 62000052],
    "RestoredRegistry": [62000069, 81000099],
}


@pytest.mark.parametrize(
    "test_prefix, seed", [(prefix, seed) for prefix, seeds in SEEDS.items() for seed in seeds])
def test_registry_seed_passes(program, test_prefix, seed):
    result = subprocess.run(
        [program.parent / "tests/registry/registry_test",
         f"--gtest_filter=Seeds/RegistrySearchTest.{test_prefix}*"],
        env=os.environ | {"SKYLEASE_REGISTRY_FIRST_SEED": str(seed),
                          "SKYLEASE_REGISTRY_SEED_COUNT": "1"},
        capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stdout
    assert result.returncode == 0, result.stdout
