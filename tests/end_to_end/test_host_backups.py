"""The machines' backups are taken in turn, and the layout changes before the last one."""

import time

import pytest

from host_backups import create_backups, restore_backups, start_in_order
from lasting_cluster import USER_COUNT, make_joining_host, start_hosts
from process_cluster import wait_until


# A machine learns the change before its nodes start, or while they run.
@pytest.mark.parametrize("first_names", [["edge"], ["a", "b", "c"]], ids=["before", "while"])
@pytest.mark.parametrize("change", [("split", "--region", 0),
                                    ("move", "controller:0.2", "--to", "c")], ids=["split", "move"])
def test_restore_serves_if_only_one_backup_has_a_layout_change(make_hosts, change, first_names):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    create_backups(hosts, "abc")
    edge.run_command(*change)
    region_count = len(edge.get_status()["regions"])
    create_backups(hosts, ["edge"])
    restore_backups(hosts)
    start_in_order(hosts, first_names)
    edge.wait_until_healthy()

    def has_all_regions():
        regions = edge.get_status()["regions"]
        return (len(regions) == region_count
                and all(each["voting_count"] == 3 and each["user_count"] for each in regions)
                and sum(each["user_count"] for each in regions) == USER_COUNT)

    wait_until(has_all_regions)


@pytest.mark.parametrize("moves", [{"0.1": "b", "0.2": "c"}, {"0.0": "d", "0.1": "b", "0.2": "c"}],
                         ids=["most", "all"])
def test_restore_serves_after_replicas_moved_between_backups(make_hosts, moves):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as hosts["d"]:
        hosts["d"].start_cluster()
        user = edge.connect_client().create_terminal(0, 10, name="ferry").user
        create_backups(hosts, "abcd")
        for replica, name in moves.items():
            edge.run_command("move", replica, "--to", name)
        create_backups(hosts, ["edge"])
        restore_backups(hosts)
        start_hosts(hosts)
        wait_until(lambda: edge.get_status()["registry"]["voting_count"] == 3)
        assert edge.connect_client().get_terminal(user).get_state().name == "ferry"
