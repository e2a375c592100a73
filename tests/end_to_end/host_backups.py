"""Backs up and restores all machines of a cluster."""

import concurrent.futures
import shutil

from process_cluster import wait_until


def create_backups(hosts, names):
    for name in names:
        hosts[name].run_command("backup", "--output", hosts[name].directory.with_suffix(".backup"))


def restore_backups(hosts):
    for host in hosts.values():
        host.run_command("down")
        shutil.rmtree(host.directory)
        host.run_command("restore", host.directory.with_suffix(".backup"))


def start_in_order(hosts, first_names):
    """The other hosts start once the launchers of `first_names` answer."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(hosts[name].start_cluster) for name in first_names]
        for name in first_names:
            wait_until(lambda: hosts[name].run_program(
                "status", "--state", hosts[name].directory, expected_statuses=(0, 1, 2, 3)).stdout)
        futures += [executor.submit(host.start_cluster) for name, host in hosts.items()
                    if name not in first_names]
    for future in futures:
        future.result()
