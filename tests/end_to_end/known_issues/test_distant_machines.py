"""Claims with tens of milliseconds between machines, and without a fault."""

import random

from customer_cluster import connect_client, start_machines
from expected_failure import assert_promise, mark_known_issue, require_precondition
from machine_network import MachineNetwork


@mark_known_issue("the round trip between distant machines outlasts the guarantee of a floor")
def test_minimums_use_spare_units_in_rain(program, tmp_path):
    fades = ", ".join(f"{{ start_s = {start_s}, end_s = {start_s + 5}, loss_db = 10, "
                      "area = { lat_deg = 0, lon_deg = 10, radius_km = 200 } }"
                      for start_s in (12, 20))
    network = MachineNetwork(tmp_path, delay_ms=40)
    with start_machines(program, tmp_path, f"fades = [{fades}]\n", network=network) as machines:
        edge, generator = machines["edge"], random.Random(1)
        connect_client(edge).create_terminals([
            {"lat_deg": generator.uniform(-0.3, 0.3), "lon_deg": generator.uniform(9.5, 10.5),
             "admission": {"min_rate_bps": 8_000_000, "priority": generator.choice((0, 0, 1, 3))}}
            for _ in range(110)])
        require_precondition(edge.get_status()["time_s"] < 18, "the last fade has begun")
        edge.wait_until_time(27)
        reports = edge.read_window_reports(
            machines["other"].directory, machines["victim"].directory)
        counts = {name: sum(report["violations"][name] for report in reports)
                  for name in ("unserved_minimum", "displaced_minimum")}
        assert_promise(not any(counts.values()), counts)
