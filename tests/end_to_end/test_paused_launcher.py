"""A machine whose launcher forwards no datagrams counts as cut off, also for its replicas."""

from customer_cluster import (
    ONE_CUSTOMER_HOST, admit_customers, connect_client, find_registry_leader, start_machines,
)
from process_cluster import find_node_processes, wait_until
from test_missed_layout_changes import pause_launcher


def test_registry_leaves_the_machine_of_a_paused_launcher(program, tmp_path):
    with start_machines(program, tmp_path, "", ONE_CUSTOMER_HOST) as machines:
        paused = machines.pop(find_registry_leader(machines))
        observer = next(iter(machines.values()))
        paused_nodes = find_node_processes(paused.directory)

        def has_other_leader():
            leader = observer.get_status()["registry"]["leader"]
            return leader and leader.replace(":", "-") not in paused_nodes

        with pause_launcher(paused):
            wait_until(has_other_leader)
            admit_customers(connect_client(observer), 10, min_rate_bps=0)
