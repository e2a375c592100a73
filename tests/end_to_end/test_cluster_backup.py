"""One `backup` on one machine restores every machine."""

import re
import shutil

from lasting_cluster import USER_COUNT, start_hosts


def destroy_hosts(hosts):
    for host in hosts.values():
        host.run_command("down")
        shutil.rmtree(host.directory)


def create_customers(host, names):
    host.connect_client().create_terminals(
        {"name": name, "lat_deg": 0, "lon_deg": 10} for name in names)


def list_customer_names(host):
    return sorted(state.name for state in host.connect_client().list_terminals())


def test_backup_restores_all_machines_after_most_replicas_moved(serving_hosts, tmp_path):
    hosts = serving_hosts
    edge, backup = hosts["edge"], tmp_path / "backup"
    for replica, name in (("0.1", "b"), ("0.2", "c")):
        edge.run_command("move", replica, "--to", name)
    # Each log of the registry is then larger than one chunk.
    names = [f"{index:05} {50 * 'x'}" for index in range(15_000)]
    create_customers(hosts["a"], names)
    old_term = edge.get_region()["term"]
    assert sorted(hosts["b"].run_command("backup", "--output", backup)["hosts"]) == sorted(hosts)
    create_customers(edge, ["later"])
    # Field 1 of the first element of `PreviousKeys.entries`.
    run_key = re.search(rb"\x32\x24\x0a\x10(.{16})",
                        (edge.directory / "cluster/previous.keys").read_bytes(), re.DOTALL)[1]
    assert not [path for path in backup.rglob("*")
                if path.is_file() and run_key in path.read_bytes()]
    destroy_hosts(hosts)

    assert "no such host" in edge.read_error("restore", backup, "--host", "z")
    for name, host in hosts.items():
        host.run_command("restore", backup, "--host", name)
    start_hosts(hosts)
    assert edge.get_region()["term"] > old_term
    assert edge.get_region()["user_count"] == USER_COUNT
    assert list_customer_names(hosts["c"]) == names
    create_customers(hosts["c"], ["later"])


def test_backup_names_the_machines_that_it_lacks(serving_hosts, tmp_path):
    hosts = serving_hosts
    edge, backup = hosts["edge"], tmp_path / "backup"
    create_customers(edge, ["kept"])
    hosts["c"].run_command("down")
    assert list(edge.run_command("backup", "--output", backup)["omitted_hosts"]) == ["c"]
    hosts["b"].run_command("down")
    assert "no majority" in edge.read_error("backup", "--output", tmp_path / "minority",
                                            expected_status=3)
    stopped = hosts["b"].run_command("backup", "--output", tmp_path / "stopped",
                                     expected_statuses=(3,))
    assert stopped["hosts"] == ["b"] and sorted(stopped["omitted_hosts"]) == ["a", "c", "edge"]
    destroy_hosts(hosts)

    assert "--replace-host c" in hosts["c"].read_error("restore", backup, "--host", "c")
    for name, host in hosts.items():
        host.run_command("restore", backup, "--replace-host" if name == "c" else "--host", name)
    start_hosts(hosts)
    assert list_customer_names(hosts["c"]) == ["kept"]
