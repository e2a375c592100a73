"""FL1, FL2, FL11: requests whose terms are replaced often get no answer.

`start_sequence` clears `awaits_answer`, so each replacement resets `first_transmission`, and the
request is never overdue. Two of three replicas are paused, and a new terminal replaces its terms
once per second. It stays `requesting` for 12 s, without `commit_timeout`.

--control repeats the same terms.
"""

import time

from cluster import Cluster, make_scenario, run_test


def test_frequent_changes(arguments):
    with Cluster(make_scenario()) as cluster:
        cluster.start_cluster()
        cluster.prepare_area(10)
        cluster.require_api("POST", "/v1/faults", {
            "action": "pause", "target": ["controller:0.1", "controller:0.2"], "duration_s": 20})
        time.sleep(1)
        user = cluster.send_batch("create", [{"lat_deg": 0, "lon_deg": 10}])[0]["user"]
        start_time = time.monotonic()
        for index in range(12):
            terms = {"weight": 1 if arguments.control else 1 + index}
            cluster.send_batch("update", [{"user": user, "admission": terms}])
            for _ in range(10):
                time.sleep(0.1)
                state = cluster.get_terminal(user)
                if state["admission"] != "requesting":
                    print(f"{state['reason']} after {time.monotonic() - start_time:.1f} s")
                    return time.monotonic() - start_time > 5
        print("12 requests in 12 s had no answer")
        return True


run_test(test_frequent_changes, __doc__)
