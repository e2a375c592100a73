"""Reads on a machine whose clocks stopped while it was suspended."""

import time
from concurrent.futures import ThreadPoolExecutor

from expected_failure import assert_promise, mark_known_issue
from test_clocks import restart_with_shifted_clock
from test_takeover import create_customers, machines, pause_machine  # noqa: F401

DEMAND_BPS = 3_000_000


@mark_known_issue("a read lease does not expire while its machine is suspended")
def test_resumed_machine_marks_old_values_as_stale(machines, tmp_path, monkeypatch):  # noqa: F811
    victim = machines["victim"]
    with (restart_with_shifted_clock(victim, tmp_path, monkeypatch) as set_offset,
          ThreadPoolExecutor() as executor):
        users = create_customers(machines["edge"])
        writer, reader = machines["edge"].connect_client(), victim.connect_client()
        with pause_machine(machines):
            start_s = time.monotonic()
            time.sleep(2.5)
            writer.update_terminals({"user": user, "demand_bps": DEMAND_BPS} for user in users)
            reads = [executor.submit(reader.transport.send_request, "GET", f"/v1/terminals/{user}")
                     for user in users]
            time.sleep(0.5)
            set_offset(start_s - time.monotonic())
        states = [read.result() for read in reads if not read.exception()]
    assert_promise(
        all(state["is_stale"] or state["demand_bps"] == DEMAND_BPS for state in states), states)
