"""Runs `fault_search` for the tests of known issues."""

import re
import subprocess
from pathlib import Path

from expected_failure import assert_promise
from process_cluster import SAFETY_COUNTERS


def assert_search_passes(program: Path, *arguments: object) -> None:
    result = subprocess.run([program.with_name("fault_search"), *map(str, arguments)],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    # Some stored failures are an `overcommit`.
    unexpected = "|".join({"exception", "signal", *SAFETY_COUNTERS} - {"overcommit"})
    assert not re.search(rf"({unexpected})=\d", result.stdout), result.stdout
    assert_promise(result.returncode == 0, result.stdout)


def assert_scenario_passes(program: Path, scenario_path: Path) -> None:
    """Any change of timing can hide a failure, so a pass is repeated with other `run.seed`s."""
    assert_search_passes(program, "--replay", scenario_path)
    assert_search_passes(program, "--replay", scenario_path, "--seed", 2, "--reseeds", 3)


def assert_seed_passes(program: Path, scenario_class: str, seed: int, directory: Path) -> None:
    scenario_path = directory / "scenario.toml"
    assert_search_passes(
        program, "--class", scenario_class, "--seed", seed, "--write-scenario", scenario_path)
    assert_scenario_passes(program, scenario_path)
