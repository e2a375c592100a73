"""Gives one machine's processes another CLOCK_REALTIME, through LD_PRELOAD."""

import os
import subprocess

from machine_cluster import PROGRAM

SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
  return result;
}
"""


def run_up_with_offset(machine, offset_s, *arguments):
    library = machine.cluster.root / f"clock{offset_s}.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-xc", "-", "-o", library],
                   input=SOURCE, text=True, check=True)
    return subprocess.run(
        [PROGRAM, "up", "--state", machine.directory,
         *map(str, [*machine.list_up_arguments(), *arguments])],
        env={**os.environ, "LD_PRELOAD": str(library)}, capture_output=True, text=True,
        stdin=subprocess.DEVNULL)
