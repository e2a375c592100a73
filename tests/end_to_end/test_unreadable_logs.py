"""Reads of one log file fail with EIO, as those of a bad sector do."""

import subprocess

import pytest

from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import wait_until
from ring_cluster import create_users

TERMINAL_LOG = "data/terminal-host-2/terminals.log"
TERMINAL_LOG_COPY = "cluster/terminal-host-2/terminals.log.backup"
# Reads fail for a file with the sticky bit, which keeps its size.
FAILING_READ_SOURCE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int descriptor, void* buffer, size_t size) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_mode & S_ISVTX) return errno = EIO, -1;
  return syscall(SYS_read, descriptor, buffer, size);
}
"""


@pytest.fixture
def cluster(program, tmp_path):
    """Is stopped, and has one admitted customer."""
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--customer-hosts",
                 1) as stopped:
        stopped.start_cluster()
        create_users(stopped.connect_client(), 1, 10, min_rate_bps=32_000)
        stopped.wait_until_healthy(USER_COUNT + 1)
        stopped.run_command("down")
        yield stopped


def make_unreadable(path):
    """No process has mapped its address 0."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


@pytest.mark.parametrize("name", ["data/controller-1/raft.log", TERMINAL_LOG, TERMINAL_LOG_COPY])
def test_one_unreadable_log_prevents_no_start_or_backup(cluster, tmp_path, name):
    path = cluster.directory / name
    make_unreadable(path)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.start_cluster()
    cluster.wait_until_healthy(USER_COUNT + 1)
    wait_until(lambda: not path.is_symlink())
    assert path.with_name(path.name + ".unreadable").is_symlink()
    cluster.run_command("down")
    assert "omitted" not in cluster.read_error("backup", "--output", tmp_path / "repaired",
                                               expected_status=0)
    with Cluster(cluster.program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        restored.start_cluster()
        restored.wait_until_healthy(USER_COUNT + 1)


@pytest.mark.parametrize("replica_count", [2, 3])
def test_replicas_restore_logs_that_become_readable(cluster, tmp_path, replica_count):
    paths = [cluster.directory / f"data/controller-{index}/raft.log"
             for index in range(replica_count)]
    for index, path in enumerate(paths):
        target = tmp_path / f"{index}.log"
        target.with_suffix(".intact").write_bytes(path.read_bytes())
        path.rename(target)
        path.symlink_to(target)
        make_unreadable(target)
    cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 0,
                        expected_statuses=(3,))
    wait_until(lambda: not any(path.is_symlink() for path in paths))
    for path in tmp_path.glob("*.intact"):
        path.rename(path.with_suffix(".log"))
    wait_until((cluster.directory / "api.json").exists)
    cluster.wait_until_healthy(USER_COUNT + 1)


def test_second_read_error_keeps_the_file_of_the_first(cluster):
    path = cluster.directory / "data/controller-1/raft.log"
    contents = path.read_bytes()
    path.with_name("raft.log.unreadable").write_bytes(contents)
    make_unreadable(path)
    cluster.start_cluster()
    wait_until(lambda: not path.is_symlink())
    assert [link.read_bytes() for link in path.parent.glob("raft.log.*.unreadable")] == [contents]


def test_backup_omits_no_log_whose_other_copy_is_damaged(cluster, tmp_path):
    make_unreadable(cluster.directory / TERMINAL_LOG)
    with open(cluster.directory / TERMINAL_LOG_COPY, "r+b") as file:
        file.seek(20)
        file.write(b"damaged!")
    cluster.read_error("backup", "--output", tmp_path / "backup", expected_status=3)
    assert not (tmp_path / "backup/backup.json").exists()


@pytest.mark.parametrize("is_other_copy_older", [False, True])
def test_host_needs_an_unreadable_log_only_if_it_is_longer(cluster, tmp_path, monkeypatch,
                                                           is_other_copy_older):
    library = tmp_path / "failing_read.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
                   input=FAILING_READ_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    path = cluster.directory / TERMINAL_LOG
    contents = path.read_bytes()
    (cluster.directory / TERMINAL_LOG_COPY).write_bytes(
        contents[:-1] if is_other_copy_older else contents)
    path.chmod(0o1600)
    cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 0,
                        expected_statuses=(3,))
    if is_other_copy_older:
        log_path = cluster.directory / "logs/terminal-host-2.log"
        wait_until(lambda: "its other copy is shorter" in log_path.read_text())
        path.chmod(0o600)
    wait_until((cluster.directory / "api.json").exists)
    cluster.wait_until_healthy(USER_COUNT + 1)


def test_host_replaces_neither_of_two_unreadable_copies(cluster, tmp_path):
    paths = [cluster.directory / name for name in (TERMINAL_LOG, TERMINAL_LOG_COPY)]
    for path in paths:
        make_unreadable(path)
    cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 0,
                        expected_statuses=(3,))
    wait_until(lambda: "is damaged" in (cluster.directory / "logs/terminal-host-2.log").read_text())
    assert all(path.is_symlink() for path in paths)
