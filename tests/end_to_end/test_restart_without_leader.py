"""Access nodes that restart while no controller runs. `check` would excuse an outage."""

from collections.abc import Callable
from pathlib import Path

import pytest
from process_cluster import export_table

USER_COUNT = 20
# The satellites restart at 5.55 s, so every minimum is due by 7.55 s.
FIRST_DUE_EPOCH = 76
SCENARIO = f"""
run = {{ start = 2024-11-18T12:00:00Z, duration_s = 12, seed = 1 }}
shells = [{{ satellites = 100, planes = 10, phasing = 1, altitude_km = 1800 }}]
gateways = [{{ lat_deg = 36, lon_deg = 18 }}]

[[populations]]
name = "users"
count = {USER_COUNT}
area = {{ lat_deg = 36, lon_deg = 18, radius_km = 20 }}
min_rate_share = 1
min_rate_kbps = 256
arrival_s = [0, 1]

[[faults]]
at_s = 5.05
action = "kill"
target = "satellite:*"
duration_s = 0.5
"""
CONTROLLER_KILL = """
[[faults]]
at_s = 4.05
action = "kill"
target = "controller:*"
"""


@pytest.mark.parametrize("controller_fault", [
    pytest.param("", id="with_leader"),
    pytest.param(CONTROLLER_KILL, id="without_leader"),
])
def test_restarted_access_nodes_serve_minimums(
        run_skylease: Callable, tmp_path: Path, controller_fault: str) -> None:
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO + controller_fault)
    output_directory = tmp_path / "output"
    run_skylease("simulate", scenario_path, "--output", output_directory)
    served_users = {
        grant["user"] for grant in export_table(run_skylease, output_directory, "grants")
        if int(grant["rate_bps"]) > 0
        and int(grant["start_epoch"]) <= FIRST_DUE_EPOCH < int(grant["end_epoch"])}
    assert len(served_users) == USER_COUNT
