"""The effects of a disk that hangs, without a frozen file system."""

import contextlib
import ctypes
import os
import signal

import pytest

from process_cluster import wait_until

PTRACE_SEIZE = 0x4206


def try_create_fifo(path):
    try:
        os.mkfifo(path)
    except FileExistsError:
        return False
    return True


@contextlib.contextmanager
def block_writes(path, is_periodic=False):
    """Opening a FIFO without a reader blocks, as any write to a frozen file system does.

    With `is_periodic`, `path` is a temporary file that a write in progress will rename.
    """
    if not is_periodic:
        path.unlink(missing_ok=True)
    wait_until(lambda: try_create_fifo(path))
    try:
        yield
    finally:
        fifo_path = path.rename(path.with_name("fifo"))
        os.close(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK))
        fifo_path.unlink()


@contextlib.contextmanager
def block_exit(pid):
    """A parent cannot reap a traced process before its tracer has, as if it waited for a disk."""
    if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        pytest.skip("ptrace is not permitted")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
            pass
