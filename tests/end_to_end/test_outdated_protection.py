"""The reason `unprotected` of a minimum that was decided while one of its two cells was down."""

import time

from process_cluster import wait_until
from region_cluster import start_regions

CELLS = "".join(f"[[ground_cells]]\nname = 'cell{index}'\nlat_deg = {lat_deg}\nlon_deg = 10\n"
                for index, lat_deg in enumerate((80, 80.01)))


def test_minimum_is_protected_after_its_second_cell_returns(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        cluster.run_command("fault", "kill", "cell:cell0", "duration_s=5")
        time.sleep(0.5)
        client.create_terminals(
            [{"lat_deg": 80, "lon_deg": 10, "admission": {"min_rate_bps": 1_000_000}}])

        def get_terminal():
            (terminal,) = client.list_terminals()
            return terminal

        wait_until(lambda: get_terminal().admission == "admitted")
        wait_until(lambda: get_terminal().reason is None)
