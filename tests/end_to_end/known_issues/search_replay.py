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
