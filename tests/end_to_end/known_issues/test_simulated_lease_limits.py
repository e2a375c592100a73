"""Failures that the fault search reproduces in virtual time."""

import subprocess
from pathlib import Path

from expected_failure import assert_promise, mark_known_issue


def check_search(program, *arguments):
    result = subprocess.run([Path(program).with_name("fault_search"), "--jobs", "1", *arguments],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    assert_promise(result.returncode == 0, result.stdout)


@mark_known_issue("users stay unserved when load limits bind")
def test_users_are_served_under_lowered_load_limits(program):
    for seed in ("1349", "3866"):
        check_search(program, "--class", "low-limits", "--seed", seed, "--count", "1")
