"""Without a quorum, a change of terms and a request after a release get no answer in the API.

Promises FL1, FL2, B5, API20. Two of three replicas are dead. A first request gets `commit_timeout`
after 2 s. A change shows nothing: `is_postponement` in admission_client.cpp sets neither `reason`
nor `change_refusal`. A request after a release is never sent (`has_queued_request`), even from a
healthy region. `request_admission` raises TimeoutError for both. With --control, no replica is killed.
"""

import time

from harness import EAST, WEST, SetupError, run_reproduction, start_cluster


def shows_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.connect_client()
        terminals = {name: client.create_terminal(**WEST)
                     for name in ("first", "change", "after release", "after release and move")}
        for terminal in list(terminals.values())[1:]:
            if terminal.request_admission(100_000).admission != "admitted":
                raise SetupError("the initial request was refused")
        time.sleep(2)
        region = cluster.count_region_customers().index(3)
        if not is_control:
            client.inject_fault("kill", [f"controller:{region}.1", f"controller:{region}.2"], None)
        time.sleep(2)
        terminals["after release"].release_admission()
        terminals["after release and move"].release_admission()
        terminals["after release and move"].set_position(**EAST)
        time.sleep(0.5)
        client.update_terminals({"user": terminal.user, "admission": {"min_rate_bps": 200_000}}
                                for terminal in terminals.values())
        start_s = time.monotonic()
        while terminals and time.monotonic() - start_s < 10:
            for name, terminal in list(terminals.items()):
                state = terminal.get_state()
                if not state.awaits_answer or "commit_timeout" in (state.reason, state.change_refusal):
                    print(f"{name}: {state.admission}, {state.reason}, after "
                          f"{time.monotonic() - start_s:.1f} s")
                    del terminals[name]
            time.sleep(0.05)
        print(f"no answer within 10 s: {list(terminals)}")
        return bool(terminals)


run_reproduction(shows_bug)
