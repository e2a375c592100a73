"""Runs the example of the terminal library against a cluster."""

import contextlib
import re
import socket
import subprocess

from process_cluster import wait_until

MIN_RATE_BPS = 256_000


def find_free_address():
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return "{}:{}".format(*probe.getsockname())


def enrol_ferry(client, enrolment_path, **terms):
    """Returns the outside host and its only terminal."""
    host = client.enrol_outside_host(find_free_address(), enrolment_path)
    [state] = client.create_terminals([{
        "outside_host": host, "lat_deg": 0, "lon_deg": 12,
        "admission": {"min_rate_bps": MIN_RATE_BPS, **terms}}])
    client.wait_for_answers(timeout_s=60)
    return host, client.get_terminal(state.user)


class OutsideProgram:
    def __init__(self, log_path):
        self.log_path = log_path

    def read_epochs(self):
        """Returns the granted rate and the access nodes of each epoch."""
        lines = re.findall(r"epoch (\d+) user \d+: (\d+) bit/s(.*)\n", self.log_path.read_text())
        return {int(epoch): (int(rate), names.split()) for epoch, rate, names in lines}

    def wait_for_service(self, excluded_node=None):
        """Returns the last epoch of the next second that carries the minimum throughout."""
        first_epoch = max(self.read_epochs(), default=0)
        recent = []

        def is_served():
            recent[:] = [item for item in self.read_epochs().items() if item[0] > first_epoch][-10:]
            return len(recent) == 10 and all(
                rate >= MIN_RATE_BPS and excluded_node not in names for _, (rate, names) in recent)

        wait_until(is_served)
        return recent[-1][0]


@contextlib.contextmanager
def start_program(example, enrolment_path):
    log_path = enrolment_path.with_suffix(".log")
    command = [example, enrolment_path]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log) as child:
        try:
            yield OutsideProgram(log_path)
            assert child.poll() is None
        finally:
            child.kill()
