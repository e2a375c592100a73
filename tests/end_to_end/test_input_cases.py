"""The commands on input files with unusable records, and on files beyond a limit."""

import csv
import json
import resource
import subprocess
from collections import Counter
from pathlib import Path

import pytest

INPUTS = Path(__file__).parent / "inputs"
TIME = "2027-01-02T06:00:00Z"


@pytest.fixture
def simulate_users(run_skylease, tmp_path):
    def run_commands(name):
        """Returns the standard error of `simulate` and the rows of the table `users`."""
        result = run_skylease("simulate", INPUTS / name, "--output", tmp_path / "output")
        table = run_skylease("export", tmp_path / "output", "users").stdout
        return result.stderr, list(csv.DictReader(table.splitlines()))

    return run_commands


@pytest.mark.parametrize(
    "name, expected_ids, expected_reason",
    [
        ("sgp4_xp.tle", ["71235"], "SGP4-XP"),
        ("bad_checksum.tle", ["71235"], "checksum"),
        ("two_digit_exponent.tle", ["71234", "71235"], None),
        ("omm.kvn", ["71234"], None),
    ],
)
def test_propagate_skips_unusable_sets(run_skylease, name, expected_ids, expected_reason):
    result = run_skylease("propagate", INPUTS / name, "--at", TIME)
    assert [row["catalog_id"] for row in csv.DictReader(result.stdout.splitlines())] == expected_ids
    if expected_reason is None:
        assert result.stderr == ""
    else:
        assert result.stderr.startswith("Skipped records: 1\n")
        assert "71234 TESTSAT-1" in result.stderr and expected_reason in result.stderr


def test_propagate_writes_a_formula_as_text(run_skylease, tmp_path):
    path = tmp_path / "formula.kvn"
    path.write_text((INPUTS / "omm.kvn").read_text().replace("TESTSAT-1", "=1+1"))
    assert "\n71234,'=1+1," in run_skylease("propagate", path, "--at", TIME).stdout


@pytest.mark.parametrize("name", ["ais_unavailable", "ais_outlier"])
def test_ships_stay_in_their_sea(simulate_users, name):
    messages, users = simulate_users(f"{name}.toml")
    assert "Skipped records: 1 " in messages and f"{name}.csv:4: 900000001" in messages
    assert len(users) == 100
    assert {round(float(user["lat_deg"])) for user in users} == {54, 55}


def test_population_of_a_year_is_the_weight(simulate_users):
    _, users = simulate_users("towns.toml")
    assert Counter(round(float(user["lat_deg"])) for user in users)[52] >= 999


def test_each_customer_is_a_named_user(run_skylease, simulate_users, tmp_path):
    _, users = simulate_users("customers.toml")
    assert {user["name"]: (float(user["lat_deg"]), user["min_rate_bps"]) for user in users} == {
        "Rig A": (56, "2000000"),
        "Rig B": (58, "8000000"),
        "Rig C": (54, "512000"),
    }
    report = json.loads((tmp_path / "output/report.json").read_text())
    assert report["populations"]["users"]["admitted_minimums"] == 3
    explanation = run_skylease("explain", tmp_path / "output", "--user", 0).stdout
    assert f"User 0 ({users[0]['name']})" in explanation
    text = run_skylease("capacity", INPUTS / "customers.toml", "--population", "users").stdout
    assert text.startswith("users: 3 of 3 minimums of 3504 kbit/s on average fit\n")


def test_planning_commands_start_with_missing_coverage(run_skylease):
    expected = "ships: no coverage for 9"
    assert run_skylease("validate", INPUTS / "sparse.toml").stdout.startswith(expected)
    arguments = ("capacity", INPUTS / "sparse.toml", "--population", "ships")
    assert run_skylease(*arguments).stdout.startswith(expected)
    assert json.loads(run_skylease(*arguments, "--json").stdout)["uncovered_share"] > 0.9


def run_with_memory_limit(*arguments):
    def set_limit():
        resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))

    return subprocess.run(
        arguments, capture_output=True, text=True, preexec_fn=set_limit, timeout=120
    )


@pytest.mark.parametrize(
    "template", ["{} = 1", "[{}]", 'x = {{ y = """\n"#\'"""", {} = 1 }}', "# '\n{} = 1"]
)
@pytest.mark.parametrize("part", ["a", '"\\",="'])
def test_deep_key_is_rejected(program, tmp_path, template, part):
    path = tmp_path / "deep.toml"
    path.write_text(template.format(".".join([part] * 40_000)))
    result = run_with_memory_limit(program, "validate", path)
    assert result.returncode == 2 and "at most 8 dotted parts" in result.stderr


@pytest.mark.parametrize(
    "prefix, unit",
    [
        ("", "1 71234U\n"),
        ("1 71234U\n", "x\n"),
        ("MEAN_MOTION,ECCENTRICITY,INCLINATION\n", "x,x\n"),
        ("MEAN_MOTION,ECCENTRICITY,INCLINATION\n", ","),
        ("", "MEAN_MOTION = x\n"),
        ("[", "{},"),
        ("[[", "{},"),
        ("", "<segment/>"),
    ],
)
def test_large_malformed_element_file_is_rejected(program, tmp_path, prefix, unit):
    path = tmp_path / "elements"
    path.write_text(prefix + unit * (100_000_000 // len(unit)))
    result = run_with_memory_limit(program, "propagate", path, "--at", TIME)
    path.unlink()
    assert result.returncode == 2 and "exceeds the limit" in result.stderr
    assert len(result.stderr) < 1000
