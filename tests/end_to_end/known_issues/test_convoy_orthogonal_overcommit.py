"""A long stored failure, in its own file so that it runs beside the others."""

import re
import subprocess

from expected_failure import assert_promise, mark_known_issue
from test_stored_failures import SEARCH_DIRECTORY


@mark_known_issue("a later arrival gets the units of an earlier minimum's handover floor")
def test_orthogonal_convoy_displaces_no_earlier_minimum(program):
    result = subprocess.run(
        [program.with_name("fault_search"), "--replay",
         SEARCH_DIRECTORY / "cases/convoy-orthogonal.toml", "--jobs", "1"],
        capture_output=True, text=True)
    # Any other counter fails the test.
    assert result.returncode == 0 or re.search(r"\.toml: overcommit=\d+;", result.stdout), result
    assert_promise(result.returncode == 0, result.stdout)
