"""Restarts with wrong wall clocks, and monotonic clocks that drift."""

import contextlib
import mmap
import struct
import subprocess
import time

import pytest
from lasting_cluster import Cluster, start_hosts, write_scenario
from process_cluster import wait_until

LAG_S = 15
LAGGING_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= LAG_S;
  return result;
}
"""
# It adds the nanoseconds in the file OFFSET_PATH to the monotonic clock.
SHIFTED_CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static void shift_time(clockid_t clock, struct timespec* time, int sign) {
  static volatile long* offset_ns;
  if (!offset_ns) offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0);
  if (clock != CLOCK_MONOTONIC) return;
  const __int128 ns = (__int128)time->tv_sec * 1000000000 + time->tv_nsec + sign * *offset_ns;
  *time = (struct timespec){ns / 1000000000, ns % 1000000000};
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  shift_time(clock, time, 1);
  return result;
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* deadline) {
  struct timespec time = *deadline;
  shift_time(clock, &time, -1);
  typeof(&pthread_cond_clockwait) wait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  return wait(condition, mutex, clock, &time);
}
"""


def build_clock_library(directory, lag_s):
    library = directory / "lagging_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DLAG_S=({lag_s})", "-xc", "-", "-o", library],
                   input=LAGGING_CLOCK_SOURCE, text=True, check=True)
    return library


@contextlib.contextmanager
def restart_with_shifted_clock(host, directory, monkeypatch):
    """Yields a function that sets the offset of the host's monotonic clock, in seconds."""
    offset_path, library = directory / "offset", directory / "shifted_clock.so"
    offset_path.write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-xc", "-", "-o",
                    library], input=SHIFTED_CLOCK_SOURCE, text=True, check=True)
    host.run_command("down")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        host.start_cluster()
    with open(offset_path, "r+b") as file, mmap.mmap(file.fileno(), 8) as memory:
        def set_offset(offset_s):
            memory[:] = struct.pack("q", round(offset_s * 1e9))

        yield set_offset


def test_status_lists_an_isolated_gateway_until_its_clock_is_confirmed(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("fault", "cut", "gateway:a")
        cluster.run_command("fault", "kill", "gateway:a", "duration_s=0.1")
        wait_until(lambda: cluster.get_status()["nodes_with_unconfirmed_clock"] == ["gateway:a"])


def test_hosts_do_not_adopt_a_time_before_their_last_run(make_hosts, tmp_path, monkeypatch):
    def start_launcher(host):
        return host.run_program("up", "--state", host.directory, *host.up_arguments,
                                "--timeout-s", 0, expected_statuses=(0, 2, 3))

    library = build_clock_library(tmp_path, LAG_S)
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    first_host, *other_hosts = hosts.values()
    first_host.run_command("down")
    time.sleep(LAG_S)
    last_epoch = other_hosts[0].get_status()["epoch"]
    for host in other_hosts:
        host.run_command("down")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        start_launcher(first_host)
    host = other_hosts[0]
    result = start_launcher(host)
    # On a slow machine, the first host's time can pass `last_epoch` before this start.
    assert "would decrease" in result.stderr or host.get_status()["epoch"] > last_epoch


def test_first_host_adopts_the_time_of_running_hosts(serving_hosts, tmp_path, monkeypatch):
    first_host, other_host, *_ = serving_hosts.values()
    first_host.kill_launcher()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(build_clock_library(tmp_path, -3600)))
        time_s = first_host.start_cluster()["time_s"]
    assert time_s < other_host.get_status()["time_s"] + 1
    first_host.wait_until_healthy()


@pytest.mark.parametrize("offset_s", [1, -1])
def test_machine_whose_clock_drifts_keeps_the_time_of_the_others(
        serving_hosts, tmp_path, monkeypatch, offset_s):
    drifting_host, other_host = serving_hosts["a"], serving_hosts["b"]
    with restart_with_shifted_clock(drifting_host, tmp_path, monkeypatch) as set_offset:
        for step in range(1001):
            set_offset(offset_s * step / 1000)
            time.sleep(0.005)

    def do_clocks_agree():
        first_s, middle_s, last_s = (
            host.get_status()["time_s"] for host in (other_host, drifting_host, other_host))
        return first_s - 0.05 <= middle_s <= last_s + 0.05 and last_s - first_s < 0.5

    wait_until(do_clocks_agree)
    drifting_host.wait_until_healthy()
    assert drifting_host.get_status()["nodes_with_unconfirmed_clock"] == []
