"""Machines keep different layouts forever after `recover` of region 0 (GR2, GR4).

A move is committed. All controller machines are lost while `edge` is down. Three are replaced with
empty directories, region 0 is recovered, and the fourth is retired. These changes reuse the indexes
of the move. Gossip compares only counts, so `edge` never notices, and addresses other replicas.

--control starts `edge` before the replacements.
"""

import shutil
import time

from machine_cluster import EDGE_ROLES, Cluster, map_concurrently, print_event, run_script

HOSTS = [("edge", EDGE_ROLES + ["gateway"], None)] + [(name, ["controller"], None) for name in "abcd"]


def list_replica_names(machine):
    return [each["name"] for region in machine.get_status()["regions"] for each in region["replicas"]]


def shows_bug(is_control):
    with Cluster(HOSTS) as cluster:
        cluster.start_cluster()
        edge, replacements = cluster["edge"], [cluster[name] for name in "bcd"]
        edge.require_command("move", "controller:0.1", "--to", "d")
        time.sleep(1.5)
        for machine in cluster.machines.values():
            machine.kill_machine()
        if is_control:
            edge.run_up("--timeout-s", 1)
        for machine in replacements:
            shutil.rmtree(machine.directory)
        map_concurrently(lambda machine: machine.run_up("--timeout-s", 1), replacements)
        map_concurrently(lambda machine: machine.report_command(
            "recover", "--region", 0, "--accept-data-loss", "--timeout-s", 15), replacements)
        cluster["c"].require_command("retire-host", "a", "--timeout-s", 20)
        if not is_control:
            print_event("edge$ up ->", edge.run_up("--timeout-s", 15).returncode)
        time.sleep(8)
        print_event(edge.describe_status(), cluster["c"].describe_status(), sep="\n")
        names = [list_replica_names(machine) for machine in (edge, cluster["c"])]
        print_event("replicas according to edge and c:", names)
        return names[0] != names[1]


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
