"""`check` tests whether the admitted minimums fit with the scenario's fade margin."""

import json
import shutil
import subprocess

SCENARIO = """
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }]
run = { duration_s = 6, warmup_s = 4 }

[[populations]]
count = 150
min_rate_kbps = 5000
arrival_s = [1, 2]
area = { lat_deg = 0, lon_deg = 9, radius_km = 1 }

[scheduler]
"""


def test_check_finds_admissions_beyond_the_fade_margin(program, tmp_path):
    counts = {}
    for margin_db in (0, 8):
        path = tmp_path / "area.toml"
        path.write_text(f"{SCENARIO}fade_margin_db = {margin_db}\n")
        result = subprocess.run([program, "simulate", path, "--output", tmp_path / str(margin_db),
                                 "--json"], capture_output=True)
        report = json.loads(result.stdout)
        assert report["violations"]["overcommit"] == 0
        counts[margin_db] = report["admissions"]["admitted"]
    assert counts[0] > 1.5 * counts[8]
    shutil.copy(tmp_path / "8/scenario.bin", tmp_path / "0")
    result = subprocess.run([program, "check", tmp_path / "0"], capture_output=True, text=True)
    assert result.returncode == 1 and "capacity with the fade margin" in result.stdout, counts
