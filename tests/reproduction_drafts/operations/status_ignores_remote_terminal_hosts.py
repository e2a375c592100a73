"""`status` exits 0 with "serving" while every terminal host is down on another machine (OP8).

`is_resuming` describes only the local launcher, and `find_service_blocker` ignores silent terminal
hosts. Here the hosts are killed repeatedly, so that they wait for their restart. At the same moment
their own machine exits 1 with "users are reconnecting".

--control kills no host.
"""

import os
import pathlib
import signal

from machine_cluster import Cluster, print_event, run_script, wait_until


def shows_bug(is_control):
    with Cluster() as cluster:
        cluster.start_cluster()
        edge, core = cluster["edge"], cluster["a"]

        def list_host_ids():
            return [each for each in edge.list_process_ids()
                    if b"\0terminal-host\0" in pathlib.Path(f"/proc/{each}/cmdline").read_bytes()]

        for _ in range(0 if is_control else 3):
            wait_until(lambda: edge.get_status()["serving"], 20)
            for process_id in list_host_ids():
                os.kill(process_id, signal.SIGKILL)
            wait_until(lambda: not edge.get_status()["serving"], 2)
        statuses = [machine.get_status() for machine in (edge, core, edge)]
        for name, status in zip(("edge", "a", "edge"), statuses):
            print_event(name, status["serving"], status["reason"], status["users"])
        return [status["serving"] for status in statuses] == [False, True, False]


if __name__ == "__main__":
    run_script(shows_bug, __doc__)
