"""The longest stored failure, in its own file so that it runs beside the others."""

from expected_failure import mark_known_issue
from test_stored_failures import SEARCH_DIRECTORY, assert_search_passes


@mark_known_issue("a later arrival gets the units of an earlier minimum")
def test_convoy_displaces_no_earlier_minimum(program):
    assert_search_passes(program, "--replay", SEARCH_DIRECTORY / "cases/convoy.toml",
                         "--reseeds", 1, "--seed", 70913, "--jobs", 2)
