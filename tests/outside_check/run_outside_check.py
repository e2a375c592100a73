#!/usr/bin/python3
"""Records what clients send and get during faults and operations, and checks the promises.

Five launchers run on loopback addresses, with 20 to 80 ms between zones. After each step the
writers pause, and every machine must show the confirmed state. `a+b` runs two steps at once.
Needs 3 idle cores and about 15 minutes. Exits with 1 after a violation.
"""

import argparse
import collections
import contextlib
import copy
import functools
import itertools
import random
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY / name) for name in (
    "clients/python", "tests/end_to_end", "tests/end_to_end/known_issues")]

from customers import FLEETS, ContendedPort, Customers, OverfullPort  # noqa: E402
from expected_failure import poll_condition  # noqa: E402
from lasting_cluster import Cluster  # noqa: E402
from machines import GENERATED_USER_COUNT, OPERATIONS, Machines  # noqa: E402
from observers import (  # noqa: E402
    STEADY_FLEET, STEADY_TERMS, FleetObserver, GrantObserver, UsageObserver, connect_client,
)
from outside_program import find_free_address, start_program  # noqa: E402
from process_cluster import SAFETY_COUNTERS  # noqa: E402
from record import Record  # noqa: E402

WRITER_COUNT = 24
BUYER_COUNT = 4
CONVERGENCE_TIMEOUT_S = 45  # Service records can be 35 s late.


class Load:
    """Repeats steps on threads. `pause_steps` waits for those that can be paused."""

    def __init__(self, record):
        self.record = record
        self.locks = []
        self.is_running = threading.Event()
        self.is_running.set()

    def start_thread(self, step, interval_s=0.0, can_pause=True):
        lock = threading.Lock()
        if can_pause:
            self.locks.append(lock)

        def repeat_step():
            while not can_pause or self.is_running.wait():
                try:
                    with lock:
                        if not can_pause or self.is_running.is_set():
                            step()
                except Exception:
                    self.record.check_promise("no client fails", False, traceback.format_exc())
                time.sleep(random.uniform(0, 2 * interval_s))

        threading.Thread(target=repeat_step, daemon=True).start()

    def stop_steps(self):
        self.is_running.clear()
        for lock in self.locks:
            with lock:
                pass

    @contextlib.contextmanager
    def pause_steps(self):
        self.stop_steps()
        yield
        self.is_running.set()


class OutsideCheck:
    def __init__(self, machines, record, stack, example):
        self.machines, self.record = machines, record
        enrolment_path = machines.directory / "enrolment.json"
        outside_host = connect_client(record).enrol_outside_host(find_free_address(),
                                                                 enrolment_path)
        self.customers = Customers(record, WRITER_COUNT)
        create_steady = functools.partial(self.customers.create_terminal, STEADY_TERMS,
                                          fleet=STEADY_FLEET, terminal_type=None)
        users = [create_steady(lon_deg=lon_deg).user for lon_deg in range(-20, 130, 15)]
        users += [self.customers.start_voyage(create_steady(lon_deg=lon_deg)).user
                  for lon_deg in range(40, 100, 12)]
        users.append(create_steady(lon_deg=12, outside_host=outside_host).user)
        self.program = example and stack.enter_context(start_program(example, enrolment_path))
        self.port = ContendedPort(record, self.customers, BUYER_COUNT)
        self.overfull_port = OverfullPort(record, self.customers)
        self.usage = UsageObserver(record, users)
        self.fleet = FleetObserver(record, "red", users[0])
        self.load = load = Load(record)
        load.start_thread(self.fleet.read_stream, can_pause=False)
        self.check_confirmed_state()
        for index in range(WRITER_COUNT):
            load.start_thread(functools.partial(self.customers.run_writer_step, index), 0.3)
        for user in self.port.users:
            load.start_thread(functools.partial(self.port.run_buyer_step, user), 0.2)
        for step in [self.customers.check_name] * 4 + [self.usage.read_usage]:
            load.start_thread(step, 0.1)
        load.start_thread(self.overfull_port.run_ship_step, 4)
        load.start_thread(self.fleet.read_terminals, 0.5)
        for user in users[::5]:
            observer = GrantObserver(record, user)
            load.start_thread(observer.read_stream, can_pause=False)
            load.start_thread(observer.read_schedules, can_pause=False)
        load.start_thread(self.detect_stall, can_pause=False)
        stack.callback(load.stop_steps)

    def detect_stall(self):
        start_s = time.monotonic()
        time.sleep(0.1)
        if (delay_s := time.monotonic() - start_s - 0.1) > 0.4:
            self.record.print_event(f"a timer of the clients fired {delay_s:.1f} s late")

    def check_convergence(self, promise, list_differences):
        poll_condition(lambda: not list_differences() or time.sleep(0.5), CONVERGENCE_TIMEOUT_S)
        differences = list_differences() and list_differences()
        self.record.check_promise(promise, not differences, differences)

    def read_listing(self, machine=None):
        states, first_user = {}, 0
        while first_user is not None:
            page = self.record.repeat_call("GET", f"/v1/terminals?first_user={first_user}",
                                           machine=machine).body
            states.update({state["user"]: state for state in page["terminals"]})
            first_user = page["next_user"]
        return states

    def list_service_differences(self):
        states = self.read_listing()
        return {terminal.user: differences for terminal in self.customers.list_live_terminals()
                if (differences := terminal.list_service_differences(states[terminal.user]))}

    def list_ledger_differences(self):
        expected_count = GENERATED_USER_COUNT + sum(
            terminal.terms is not None for terminal in self.customers.list_live_terminals())
        regions = self.record.repeat_call("GET", "/v1/status").body["regions"]
        counts = [region["user_count"] or 0 for region in regions]
        return sum(counts) != expected_count and (counts, expected_count)

    def list_stream_differences(self):
        expected = {terminal.user: terminal.settings["name"]
                    for terminal in self.customers.list_live_terminals()
                    if terminal.settings["fleet"] == self.fleet.fleet}
        streamed = {state.user: state.name for state in list(self.fleet.states.values())}
        return set(expected.items()) ^ set(streamed.items())

    def list_usage_differences(self, end_s):
        def read_outages(machine, user):
            usage = self.record.repeat_call("GET", f"/v1/terminals/{user}/usage", machine=machine)
            return str([outage for outage in usage.body["outages"] if outage["start_s"] < end_s])

        return [outages for user in self.usage.users if len(
            outages := {read_outages(machine, user) for machine in self.record.urls}) > 1]

    def list_owed_time_differences(self):
        """Only a terminal with a minimum is owed more time, and its fleets share all of it."""
        def read_owed_times():
            times_s = collections.Counter()
            for fleet in FLEETS:
                usage = self.record.repeat_call("GET", f"/v1/fleets/{fleet}/usage").body
                for row in usage["terminals"]:
                    times_s[row["user"]] += row["served_s"] + row["outage_s"] + row["unknown_s"]
            return times_s

        first_times_s = read_owed_times()
        time.sleep(1)
        growing_users = {user for user, time_s in read_owed_times().items()
                         if time_s > first_times_s[user] + 0.5}
        return growing_users ^ {
            terminal.user for terminal in self.customers.list_live_terminals()
            if terminal.settings["fleet"] in FLEETS and terminal.terms
            and terminal.terms["min_rate_bps"] + terminal.terms["min_uplink_bps"]}

    def is_program_unserved(self):
        epochs = self.program.read_epochs()
        epoch = round(10 * self.record.get_time_s()) - 5
        return epochs.get(epoch, (0,))[0] < STEADY_TERMS["min_rate_bps"] and epoch

    def check_confirmed_state(self):
        start_s = self.record.get_time_s()
        terminals = self.customers.list_live_terminals()
        for machine in self.record.urls:
            states = self.read_listing(machine)
            differences = set(states) ^ {terminal.user for terminal in terminals} or [
                (each.user, found) for each in terminals
                if (found := each.list_setting_differences(states[each.user]))]
            self.record.check_promise("a listing shows every confirmed change", not differences,
                                      (machine, differences))
        bookings = self.record.repeat_call("GET", "/v1/bookings?limit=1000").body["bookings"]
        for terminal in terminals:
            if terminal.user not in self.port.users:
                self.customers.check_bookings(terminal, bookings)
        unexpected = {booking["id"] for booking in bookings} - {
            *(key for terminal in terminals for key in terminal.bookings),
            *(key for keys in self.port.bookings.values() for key in keys)}
        self.record.check_promise("bookings are those that were confirmed", not unexpected,
                                  unexpected)
        count = self.port.measure_capacity()
        self.record.check_promise("capacity neither leaks nor grows", count == self.port.capacity,
                                  (count, self.port.capacity))
        self.check_convergence("customers get their last terms", self.list_service_differences)
        self.check_convergence("ledgers equal the listing", self.list_ledger_differences)
        self.check_convergence("a stream has the last states", self.list_stream_differences)
        self.check_convergence("machines have equal records",
                               functools.partial(self.list_usage_differences, start_s))
        self.check_convergence("records follow the minimums", self.list_owed_time_differences)
        if self.program:
            self.check_convergence("an outside host is served", self.is_program_unserved)

    def upgrade_machines(self):
        """A drain times out while visitors need the machine's satellites, so they leave."""
        self.overfull_port.move_visitors(OverfullPort.HOME_LONGITUDES_DEG)
        self.machines.upgrade_machines()
        self.overfull_port.move_visitors(itertools.repeat(OverfullPort.LON_DEG))

    def restore_backup(self):
        """The changes after the backup are lost, so the expected state goes back too."""
        models = self.customers.terminals, self.customers.writers, self.port.bookings
        with self.load.pause_steps():
            path = self.machines.write_backup()
            saved_models = copy.deepcopy(models)
        time.sleep(5)
        with self.load.pause_steps():
            self.check_history()
            self.machines.restore_backup(path)
            self.customers.terminals, self.customers.writers, self.port.bookings = saved_models

    def run_step(self, step):
        start_s = self.record.get_time_s()
        self.record.print_event(f"start of {step}")
        time.sleep(3)
        functions = [getattr(self, name, None) or getattr(self.machines, name)
                     for name in step.split("+")]
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(lambda function: function(), functions))
        self.machines.wait_until_healthy()
        time.sleep(3)
        with self.load.pause_steps():
            self.check_confirmed_state()
        admissions = [state["admission"] for state in self.read_listing().values()]
        self.record.print_event(f"end of {step} {results}; {admissions.count('suspended')} "
                                "visitors are suspended")
        port = self.overfull_port
        self.print_outages("overfull port", [each.user for each in port.residents + port.ships[1:]],
                           start_s)
        lost_s = self.print_outages("unchanged minimums", self.usage.users, start_s)
        if self.program:
            self.compare_program_with_records(start_s, lost_s[self.usage.users[-1]])

    def print_outages(self, label, users, start_s):
        lost_s, causes = self.usage.list_outages(users, start_s)
        if lost_s:
            self.record.print_event(f"{label}: {len(lost_s)} of {len(users)} lost up to "
                                    f"{max(lost_s.values()):.1f} s {sorted(causes)}")
        return lost_s

    def compare_program_with_records(self, start_s, recorded_s):
        epochs = self.program.read_epochs()
        lost_count = sum(epochs.get(epoch, (0,))[0] < STEADY_TERMS["min_rate_bps"]
                         for epoch in range(round(10 * start_s), max(epochs) - 30))
        if lost_count or recorded_s:
            self.record.print_event(f"the outside program lost {lost_count / 10} s, and its "
                                    f"records have {recorded_s:.1f} s")

    def check_history(self):
        report = self.machines.read_check_report()
        print(f"check: {report['verdict']}")
        for window in report["windows"]:
            violations = {kind: count for kind, count in window["violations"].items() if count}
            self.record.check_promise("the history has no safety violation",
                                      not violations.keys() & set(SAFETY_COUNTERS), violations)
            print(f"window from {window['start_s']:.0f} s: valid {window['valid']}, {violations}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/skylease")
    parser.add_argument("--upgraded-program", type=Path, help="by default --program")
    parser.add_argument("--example", type=Path, help="the terminal library's built example")
    parser.add_argument("--steps", nargs="+", default=[*OPERATIONS, "restore_backup"])
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    machines = Machines(arguments.program, arguments.upgraded_program or arguments.program,
                        directory, REPOSITORY / "benchmarks/scenarios/ring.toml")
    record = Record(directory / "record.jsonl", (directory / "token").read_text())
    record.urls, record.get_time_s = machines.urls, machines.get_time_s
    with contextlib.ExitStack() as stack:
        stack.callback(record.print_summary)
        stack.callback(machines.stop_all)
        machines.call_on_all(Cluster.start_cluster)
        machines.wait_until_healthy()
        with contextlib.ExitStack() as clients:
            check = OutsideCheck(machines, record, clients, arguments.example)
            for step in arguments.steps:
                check.run_step(step)
        machines.stop_all()
        check.check_history()
    return 1 if record.violation_counts.total() else 0


if __name__ == "__main__":
    sys.exit(main())
