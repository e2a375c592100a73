"""Gateway limits and bent pipes, on real processes and in the planning commands."""

import json
from pathlib import Path

import skylease
from process_cluster import TIMEOUT_S, start_process, wait_until

SCENARIO = Path(__file__).parents[1] / "independent/backhaul.toml"


def test_client_sees_full_gateways_and_the_run_keeps_their_limits(program, tmp_path):
    output = tmp_path / "out"
    with start_process(program, "run", SCENARIO, "--output", output) as process:
        wait_until((output / "api.json").exists)
        client = skylease.Client.from_directory(output)

        def has_full_gateway():
            loads = client.get_status().gateway_loads
            assert all(load.leased_bps <= load.capacity_bps == 100_000_000 for load in loads)
            return any(load.is_full and 0 < load.floor_bps < load.leased_bps for load in loads)

        wait_until(has_full_gateway)
        assert client.transport.send_request("GET", "/v1/network")["payloads"] == [{
            "name": "pipe", "feeder_bps": 30_000_000, "inter_satellite_links": False,
            "beam_columns": 4, "beam_rows": 4, "bandwidth_mhz": 144, "zenith_snr_db": 18.8,
            "access_nodes": list(range(24)),
        }]
        assert process.wait(TIMEOUT_S + 20) == 0
    report = json.loads((output / "report.json").read_text())
    assert 0.2 < report["traffic"]["delivered_gbps"] < 0.3


def simulate_distant_gateway(run_skylease, directory, payload_keys):
    scenario = directory / "scenario.toml"
    scenario.write_text(f"""
        run = {{duration_s = 10, warmup_s = 3}}
        payloads = [{{name = "p", {payload_keys}}}]
        shells = [{{satellites = 400, payload = "p"}}]
        gateways = [{{lat_deg = -46.5, lon_deg = 168.4, capacity_gbps = 0.001}}]

        [[populations]]
        count = 10
        area = {{lat_deg = 56, lon_deg = 3, radius_km = 250}}
        demand_kbps = 50_000
        activity = "always"
    """)
    run_skylease("simulate", scenario, "--output", directory / "out")
    return json.loads((directory / "out/report.json").read_text())


def test_distant_gateway_limits_the_traffic(run_skylease, tmp_path):
    report = simulate_distant_gateway(run_skylease, tmp_path, "inter_satellite_links = true")
    assert 0.0005 < report["traffic"]["delivered_gbps"] <= 0.001


def test_bent_pipes_cover_nothing_far_from_a_gateway(run_skylease, tmp_path):
    report = simulate_distant_gateway(run_skylease, tmp_path, "inter_satellite_links = false")
    assert report["traffic"]["delivered_gbps"] == 0
    assert report["admissions"]["admitted"] == 0
