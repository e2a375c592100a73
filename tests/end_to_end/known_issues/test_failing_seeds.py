"""Seeds that break a promise in the simulator, beyond the time limit of test_stored_failures.py."""

from pathlib import Path

import pytest
from expected_failure import mark_known_issue
from search_replay import assert_search_passes

SEEDS = [("no-fault", 9100001),
         *(("single", seed) for seed in (5500053, 9100066, 9100108, 9400809, 9700686, 9800023)),
         *(("several", seed) for seed in (5238, 5500007, 9400457, 9700517, 9800254))]


@mark_known_issue("a stored failure; any change of timing can hide it without fixing it")
@pytest.mark.parametrize("scenario_class, seed", SEEDS)
def test_seed_keeps_promises(program: Path, scenario_class: str, seed: int) -> None:
    assert_search_passes(program, "--class", scenario_class, "--seed", seed, "--count", 1)
