"""`replace` removes a region's quorum when another machine's replica has a full disk (OP13, RE4).

`counts_toward_quorum` relies on `disk_failing`, which needs a failed write, and on the local list of
faults. With an idle log, a remote replica with a full disk therefore counts as a voter. After the
replacement no entry commits, and no request is admitted.

--control injects no fault.
"""

import time

from machine_cluster import Cluster, print_event, require_value, run_script


def shows_bug(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        edge = cluster["edge"]

        def find_machine(replica):
            return next(cluster[name] for name in "abc"
                        if cluster[name].run_command("fault", "heal", replica).returncode == 0)

        time.sleep(2)
        if not is_control:
            find_machine("controller:0.1").require_command("fault", "full_disk", "controller:0.1")
        time.sleep(3)
        find_machine("controller:0.2").report_command("replace", "controller:0.2", "--timeout-s", 8)
        status, state = edge.call_api("POST", "/v1/terminals", {
            "lat_deg": 0, "lon_deg": 10, "admission": {"min_rate_bps": 16000}})
        require_value(status == 201, state)
        time.sleep(6)
        state = edge.list_terminals()[state["user"]]
        print_event(state["admission"], state["reason"], edge.describe_status())
        return state["admission"] != "admitted"


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
