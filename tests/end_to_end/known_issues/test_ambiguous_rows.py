"""Table rows whose number of fields does not show which columns their values belong to."""

import csv

import pytest
from expected_failure import assert_promise, mark_known_issue
from test_planning_answers import GATEWAYS, SHELL


@pytest.fixture
def load_minimums(run_skylease, tmp_path):
    def run_commands(table):
        """Returns the `min_rate_bps` of each user in `table` that is not skipped, by name."""
        (tmp_path / "users.csv").write_text(table)
        path = tmp_path / "scenario.toml"
        path.write_text(
            f'[run]\nduration_s = 0.2\n{SHELL}{GATEWAYS}[[populations]]\npath = "users.csv"\n')
        run_skylease("simulate", path, "--output", tmp_path / "output")
        lines = run_skylease("export", tmp_path / "output", "users").stdout.splitlines()
        return {user["name"]: int(user["min_rate_bps"]) for user in csv.DictReader(lines)}

    return run_commands


@mark_known_issue("a shifted row is read, with only a warning", strict=True)
@pytest.mark.parametrize(
    "table, expected_bps",
    [
        ("name,lat,lon,min_rate_kbps,max_rate_kbps\nA,41.1,-8.2,64,2000\nB,42.1,-8.3,2000\n", 0),
        ("name,lat,lon,min_rate_kbps,note\nA,41.1,-8.2,2,500,\nB,42.1,-8.3,1,500,\n", 1_500_000),
    ],
    ids=["omitted_inner_field", "unquoted_delimiter_in_every_row"],
)
def test_shifted_row_is_skipped_or_read_as_intended(load_minimums, table, expected_bps):
    minimums = load_minimums(table)
    assert_promise(minimums.get("B", expected_bps) == expected_bps, minimums)


@mark_known_issue("a valid short row whose values resemble later columns is skipped", strict=True)
def test_row_can_omit_its_last_field(load_minimums):
    minimums = load_minimums(
        "name,lat,lon,min_rate_kbps\nA,51.5,-0.1,64\nB,52.5,13.4,128\nC,1,104\n")
    assert_promise("C" in minimums, minimums)
