"""One `up --join` with a fast wall clock blocks every layout change for that long (GR1, GR3, GR4, RE10).

`fetch_layout_changes` stamps `add_host` with the joining machine's wall clock, here a day ahead, and
region 0 commits it. `find_scheduled_change` takes it for a scheduled change, so `retire-host`, `move`,
`split` and automatic splits are refused for a day, also after the machine is gone.

--control joins with a true clock.
"""

import time

from machine_cluster import Cluster, print_event, run_script
from wall_clock import run_up_with_offset


def shows_bug(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        edge, joining = cluster["edge"], cluster.add_joining_machine("d")
        join = run_up_with_offset(joining, 0 if is_control else 86400, "--timeout-s", 8)
        print_event("up --join ->", join.returncode, join.stderr[-300:])
        time.sleep(2)
        joining.kill_machine()
        edge.report_command("retire-host", "d")
        return edge.report_command("split", "--region", 0, "--timeout-s", 30).returncode != 0


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
