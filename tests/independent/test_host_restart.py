"""Both checkers judge a run in which a terminal host restarts during a shortage."""

import re
import subprocess
import sys
from pathlib import Path


def test_checkers_agree_on_slow_restores(program, tmp_path):
    program = Path(program).resolve()
    scenario, output_directory = tmp_path / "scenario.toml", tmp_path / "out"
    subprocess.run([program.with_name("fault_search"), "--class", "several", "--seed", "70146",
                    "--write-scenario", scenario], check=True)
    result = subprocess.run([program, "simulate", scenario, "--output", output_directory])
    assert result.returncode in (0, 1, 3)
    users_per_host = re.search(r"users_per_host = (\d+)", scenario.read_text())[1]
    result = subprocess.run(
        [sys.executable, "-m", "tests.independent", output_directory, "--jobs", "2",
         "--program", program, "--users-per-host", users_per_host],
        cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert "report.json" in result.stdout, result.stderr
    assert "slow_restore: found" not in result.stdout
