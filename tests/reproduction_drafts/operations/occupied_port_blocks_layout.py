"""One occupied UDP port on a move's target blocks every later split, even after its retirement (GR1, GR4).

The target's launcher cannot bind the added replica's port, so it applies no further change. It still
binds that port after `retire-host` has removed the replica. It keeps gossiping its old
`applied_count`, so no new region is activated. `status` and the commands name no cause.

--control leaves the port free.
"""

import socket

from machine_cluster import EDGE_ROLES, Cluster, print_event, run_script

HOSTS = [("edge", EDGE_ROLES + ["gateway"], None)] + [(name, ["controller"], None) for name in "abcd"]


def shows_bug(is_control):
    with Cluster(HOSTS) as cluster, socket.socket(type=socket.SOCK_DGRAM) as other_socket:
        cluster.start_cluster()
        edge, target = cluster["edge"], cluster["d"]
        if not is_control:
            other_socket.bind((target.address, cluster.base_port - 2))
        edge.report_command("move", "controller:0.2", "--to", "d", "--timeout-s", 8)
        edge.report_command("retire-host", "d", "--timeout-s", 20)
        split = edge.report_command("split", "--region", 0, "--timeout-s", 25)
        print_event(edge.describe_status(), target.read_launcher_log().splitlines()[-1], sep="\n")
        return split.returncode != 0


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
