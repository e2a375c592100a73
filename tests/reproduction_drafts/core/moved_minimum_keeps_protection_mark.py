"""FL6: the protection mark of a minimum is not updated after a move. No fault is needed.

Minimums are admitted at the equator and move to 12.6 degrees north, where at times one satellite
covers them. New requests there get `unprotected` or `no_protection`. The moved minimums keep
`reason: null`, also after a change of terms that the forecast evaluates at the new position
(`decide_increase` returns before it stores `verdict.reason`). With `require_protection` they get
`no_capacity` and the lowest rank in an empty area (`finish_review` receives only `admitted`).
Conversely, a terminal can be admitted with both `require_protection` and `unprotected`.

--control requests the final terms at the final positions.
"""

import time

from cluster import Cluster, make_scenario, run_test

EDGE_LAT_DEG = 12.6
TERMS = {"min_rate_bps": 100_000}
PROTECTED_TERMS = {**TERMS, "require_protection": True}
# Name, first and final latitude, first and final terms, expected reasons.
CASES = (
    ("move", 0, EDGE_LAT_DEG, TERMS, TERMS, {"unprotected"}),
    ("move, then fewer links", 0, EDGE_LAT_DEG, TERMS, {**TERMS, "max_links": 2}, {"unprotected"}),
    ("move with require_protection", 0, EDGE_LAT_DEG, PROTECTED_TERMS, PROTECTED_TERMS,
     {"unprotected", "no_protection"}),
    ("reverse move, then require_protection", EDGE_LAT_DEG, 0, TERMS, PROTECTED_TERMS, {None}),
)


def test_protection_mark(arguments):
    with Cluster(make_scenario()) as cluster:
        cluster.start_cluster()
        cluster.prepare_area(10)
        has_bug = False
        for name, lat_deg, final_lat_deg, terms, final_terms, expected_reasons in CASES:
            if arguments.control:
                lat_deg, terms = final_lat_deg, final_terms
            user = cluster.create_terminals(1, 10, terms, lat_deg=lat_deg)[0]["user"]
            cluster.send_batch("update", [{"user": user, "lat_deg": final_lat_deg, "lon_deg": 10}])
            time.sleep(2)
            cluster.send_batch("update", [{"user": user, "admission": final_terms}])
            (state,) = cluster.wait_for_answers([user])
            print(f"{name}: {state['admission']}, reason {state['reason']}, "
                  f"expected {expected_reasons}")
            has_bug |= state["reason"] not in expected_reasons
        return has_bug


run_test(test_protection_mark, __doc__)
