"""Without a quorum, a request that is replaced every second never gets an answer (FL1, FL2, B5).

Two of three replicas are dead. `start_sequence` in admission_client.cpp clears `awaits_answer`, so
`first_transmission` restarts and no request becomes overdue. With --control, the terms are constant.
"""

import time

from harness import WEST, run_reproduction, start_cluster


def shows_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.connect_client()
        terminal = client.create_terminal(**WEST)
        client.inject_fault("kill", ["controller:*.1", "controller:*.2"], None)
        steps_per_change = 10
        for step in range(120):
            min_rate_bps = 100_000 + (0 if is_control else step // steps_per_change * 1000)
            [state] = client.update_terminals(
                [{"user": terminal.user, "admission": {"min_rate_bps": min_rate_bps}}])
            if state.admission != "requesting" or state.reason:
                break
            time.sleep(0.1)
        print(f"after {step} steps of 100 ms: {state.admission}, reason {state.reason}")
        return state.admission == "requesting" and not state.reason


run_reproduction(shows_bug)
