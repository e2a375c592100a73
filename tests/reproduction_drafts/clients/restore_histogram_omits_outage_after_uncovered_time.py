"""An interruption that includes uncovered time is missing from the restore histogram (MO4, MO6).

A minimum is uncovered for 0.5 s, and then covered but unserved for seconds, because the satellites
are paused. `get_next_phase` in terminal/service_meter.cpp goes from `idle` to `waiting`, which is
not counted, so SkyleaseSlowRestores cannot fire. With --control, the terminal stays covered.
"""

import time

from harness import UNCOVERED, SetupError, run_reproduction, start_cluster, wait_until

POSITION = {"lat_deg": 0, "lon_deg": -100}


def count_slow_restores(client):
    with client.transport.open_response("GET", "/metrics") as response:
        counts = [float(line.split()[1]) for line in response.read().decode().splitlines()
                  if line.startswith("skylease_restore_duration_seconds_bucket")]
    return counts[-1] - counts[-2]


def shows_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.connect_client()
        terminal = client.create_terminal(**POSITION)
        terminal.request_admission(500_000)
        terminal.wait_until(lambda state: state.admission == "admitted", 30)
        time.sleep(2)
        names = client.transport.send_request("GET", "/v1/network")["access_nodes"]
        nodes = client.transport.send_request("GET", "/v1/access-nodes")["access_nodes"]
        targets = ["satellite:" + name.removeprefix("satellite:") for name, node in zip(names, nodes)
                   if abs(node["position"][1] - POSITION["lon_deg"]) < 40]
        initial_count = count_slow_restores(client)
        client.inject_fault("pause", targets, 6)
        time.sleep(3)
        if terminal.get_state().granted_rate_bps > 0:
            raise SetupError("the terminal has a grant during the pause")
        if not is_control:
            terminal.set_position(**UNCOVERED)
            time.sleep(0.5)
            terminal.set_position(**POSITION)
        wait_until(lambda: terminal.get_state().granted_rate_bps >= 500_000, 15, "restore")
        time.sleep(4)
        slow_count = count_slow_restores(client) - initial_count
        print(f"restores over 2 s after an interruption of 6 s: {slow_count:g}")
        return slow_count == 0


run_reproduction(shows_bug)
