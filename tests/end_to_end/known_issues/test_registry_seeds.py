"""One failing seed of the registry search for each kind of failure."""

import os
import subprocess

import pytest
from expected_failure import assert_promise, mark_known_issue

SEEDS = {
    "displacement-at-a-takeover": ("FailedMachines", 7000294),
    "admitted-customer-shows-as-requesting": ("OverlappingFaults", 7000045),
    "requesting-with-a-later-generation": ("OverlappingFaults", 7000381),
}


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("name", SEEDS)
def test_registry_seed_passes(program, name):
    test_prefix, seed = SEEDS[name]
    result = subprocess.run(
        [program.parent / "tests/registry/registry_test",
         f"--gtest_filter=Seeds/RegistrySearchTest.{test_prefix}*"],
        env=os.environ | {"SKYLEASE_REGISTRY_FIRST_SEED": str(seed),
                          "SKYLEASE_REGISTRY_SEED_COUNT": "1"},
        capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout, result.stdout
    assert_promise(result.returncode == 0, result.stdout)
