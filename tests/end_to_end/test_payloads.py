"""Payloads and terminal types on a running cluster, through the API and `apply`."""

import json
import subprocess

import pytest
import skylease
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import export_table, wait_until

RADIO = """
payloads = [{ name = "strips", beam_columns = 1, beam_rows = 40, bandwidth_mhz = 50 }]
terminal_types = [
  { name = "flat", receive_gain_db = -12, diameter_wavelengths = 20 },
  { name = "dish", receive_gain_db = 4, diameter_wavelengths = 64 },
]
"""
TWO_PAYLOADS = """
shells = [
  { name = "ring", satellites = 48, planes = 1, inclination_deg = 0, payload = "weak" },
  { name = "one", satellites = 1, inclination_deg = 90, raan_offset_deg = 100, payload = "strong" },
]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }]
run = { duration_s = 5 }
radio = { frequency_plan = "orthogonal" }

[[populations]]
count = 20
min_rate_kbps = 256
min_rate_share = 0.5
arrival_s = 0
area = { lat_deg = 0, lon_deg = 10, radius_km = 1 }
"""


def admit_terminal(client, terminal_type):
    """Returns the state of a new terminal, once its minimum is served."""
    terminal = client.create_terminal(0, 60, terminal_type=terminal_type)
    terminal.request_admission(min_rate_bps=64_000)
    wait_until(lambda: terminal.get_state().granted_rate_bps >= 64_000)
    return terminal.get_state()


def test_terminals_keep_their_types_under_a_payload(program, run_skylease, tmp_path):
    scenario = write_scenario(tmp_path, RADIO, suffix="terminal_type = 'dish'\n")
    text = scenario.read_text()
    scenario.write_text(text.replace('"ring.csv"', '"ring.csv", payload = "strips"'))
    update = tmp_path / "update.toml"
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        client = cluster.connect_client()
        with pytest.raises(skylease.ApiError, match="terminal_type.*flat"):
            client.create_terminal(0, 60, terminal_type="horn")
        update.write_text("terminal_types = [{ name = 'horn', receive_gain_db = 5 }]")
        assert "terminal type horn" in cluster.read_error("apply", "--shells", update)
        update.write_text("terminal_types = [{ name = 'horn', receive_gain_db = -2 }]")
        cluster.run_command("apply", "--shells", update)
        wait_until(lambda: len(
            client.transport.send_request("GET", "/v1/network")["terminal_types"]) == 3)
        states = {name: admit_terminal(client, name) for name in ("flat", "dish", "horn", None)}
        assert all(state.terminal_type == name for name, state in states.items())
        assert client.get_terminal(0).get_state().terminal_type == "dish"
        node = states["dish"].links[0].access_node
        beam = client.transport.send_request("GET", f"/v1/access-nodes/{node}/beams/39")
        assert len(beam["occupied_units"]) == 40

        cluster.run_command("down")
        scenario.write_text(scenario.read_text() + "# It lacks the applied type.\n")
        cluster.start_cluster()
        cluster.wait_until_healthy(USER_COUNT + len(states))
        client = cluster.connect_client()
        for name, state in states.items():
            assert client.get_terminal(state.user).get_state().terminal_type == name
        cluster.run_command("down")
        for report in cluster.check_safety():
            assert "modulation_too_high" not in report["min_rate_user_epochs"]["lost_by_cause"]

    def find_best_unit_rate_bps(rows, name):
        return max(int(row["unit_rate_bps"]) if "unit_rate_bps" in row
                   else int(row["rate_bps"]) // max(int(row["unit_count"]), 1)
                   for row in rows if int(row["user"]) == states[name].user)

    # Grants show what the terminal host measured, and coverage what the checker computes.
    for table in ("grants", "coverage"):
        rows = export_table(run_skylease, cluster.directory, table)
        assert find_best_unit_rate_bps(rows, "dish") > 2 * find_best_unit_rate_bps(rows, "flat")
        assert find_best_unit_rate_bps(rows, "dish") <= 5.5547 * 50 * 94


@pytest.mark.parametrize("weak_snr_db, strong_snr_db", [(10, 30), (7, 35)])
def test_weak_payload_covers_beside_a_strong_one(program, tmp_path, weak_snr_db, strong_snr_db):
    path = tmp_path / "scenario.toml"
    path.write_text(f'payloads = [{{ name = "weak", zenith_snr_db = {weak_snr_db} }},'
                    f' {{ name = "strong", zenith_snr_db = {strong_snr_db} }}]' + TWO_PAYLOADS)
    report = json.loads(subprocess.check_output(
        [program, "simulate", path, "--output", tmp_path / "out", "--json"]))
    assert report["admissions"]["admitted"] == 20
    assert 0 < report["admissions"]["admitted_minimums"] < 20
