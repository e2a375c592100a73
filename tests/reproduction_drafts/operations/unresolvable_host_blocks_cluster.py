"""A lost machine whose name no longer resolves cannot be retired, and no machine can start (GR4, RE2).

`list_launcher_endpoints` resolves every host, also a retired one, at each `up`, `apply` and layout
change. The script runs in a private mount namespace with its own /etc/hosts and without DNS.

--control keeps the name of the lost machine.
"""

import os
import subprocess
import sys

from machine_cluster import EDGE_ROLES, Cluster, print_event, run_script

HOSTS = [("edge", EDGE_ROLES + ["gateway"], None)] + [(name, ["controller"], None) for name in "abcd"]


def shows_bug(is_control):
    with Cluster(HOSTS) as cluster:
        edge, lost = cluster["edge"], cluster["c"]
        (cluster.root / "hosts").write_text(f"{lost.address} c.test\n")
        (cluster.root / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        for name in "hosts", "nsswitch.conf":
            subprocess.run(["mount", "--bind", cluster.root / name, "/etc/" + name], check=True)
        cluster.scenario.write_text(cluster.scenario.read_text().replace(lost.address, "c.test"))
        cluster.start_cluster()
        lost.kill_machine()
        if not is_control:
            (cluster.root / "hosts").write_text("")
        retirement = edge.report_command("retire-host", "c", "--timeout-s", 15)
        print_event(edge.read_launcher_log().splitlines()[-1])
        edge.stop_machine()
        start = edge.run_up("--timeout-s", 20)
        print_event("edge$ up ->", start.returncode, start.stderr.splitlines()[-1])
        return retirement.returncode != 0 or start.returncode != 0


if __name__ == "__main__":
    if "SKYLEASE_PRIVATE_MOUNTS" not in os.environ:
        if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
            sys.exit(2)
        os.environ["SKYLEASE_PRIVATE_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable,
                              "-B", *sys.argv])
    run_script(shows_bug, __doc__)
