"""Grant versions fall across `down` and `up` when only the first machine's clock is slow (B3, OP5, RE10).

The first machine (one controller, one gateway) stops 30 s before the others. Its wall clock does not
advance while it is off, so it passes `check_restart`. The other machines, including that of all
access nodes and terminal hosts, have true clocks and pass too. `align_clock` then adopts the first
machine's time without comparing it with `last_time_us`, so epochs and versions are used again.

--control starts the first machine with a true clock.
"""

import time

from machine_cluster import (DEFAULT_HOSTS, Cluster, map_concurrently, print_event, require_value,
                             run_script)
from wall_clock import run_up_with_offset

OFFSET_S = 30


def get_link_versions(machine):
    return {(user, link["name"]): link["version"]
            for user, state in machine.list_terminals().items() for link in state["links"]}


def shows_bug(is_control):
    with Cluster(DEFAULT_HOSTS[1:] + DEFAULT_HOSTS[:1]) as cluster:
        cluster.start_cluster()
        first, edge = cluster["a"], cluster["edge"]
        others = [edge, cluster["b"], cluster["c"]]
        first.stop_machine()
        time.sleep(OFFSET_S)
        edge.create_customers(10, "ship")
        time.sleep(1)
        earlier_versions = get_link_versions(edge)
        print_event("epoch before `down`:", edge.get_status()["epoch"])
        for machine in others:
            machine.stop_machine()
        run_up_with_offset(first, 0 if is_control else -OFFSET_S, "--timeout-s", 1)
        results = map_concurrently(lambda machine: machine.run_up("--timeout-s", 45), others)
        print_event("edge$ up ->", results[0].returncode, results[0].stderr)
        if results[0].returncode == 2 and not is_control:
            return False  # OP5 permits a refusal.
        require_value(results[0].returncode == 0, "the cluster does not serve")
        time.sleep(2)
        print_event("epoch after `up`:", edge.get_status()["epoch"], edge.describe_status())
        regressions = [(link, earlier_versions[link], version)
                       for link, version in get_link_versions(edge).items()
                       if version < earlier_versions.get(link, 0)]
        print_event(f"{len(regressions)} links have a lower version:", regressions[:3])
        check = cluster.run_check()
        print_event("check ->", check.returncode, check.stderr[-300:])
        return bool(regressions)


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
