# `cpu_late_map` excused every missed renewal on real processes

**Found by** an independent model tester: 4,753 to 8,548 uses in runs of `correlated-failures`.

**Missing invariant.** An exemption needs recorded evidence of its cause.

**Fix.** Access nodes record each lag of 10 ms or more, in the rows that terminal hosts already write. A missed renewal is excused only within 1 s of
such a lag of its node or host. A lag of over 1.2 s, which no link survives, excuses nothing.

**Failed attempt.** Measuring only when a timer fires missed 2 of 28 late maps in `LateNodesTest`, because a waiting message is handled first.

**Cost.** Older histories have no lags of access nodes, so `check` can now fail them. The lag of a launcher that forwards bundles is not recorded.

**Tests.** `DisplacementTest.LateMapNeedsARecordedLagThatLinksSurvive`, `test_late_maps.py`.

## Review of the other exemptions

A model that wrote none of them read each against the brief. An exemption must go if it hides a user with a minimum or traffic that goes unserved after a
single failure, for longer than the brief's 2 s.

| Exemption | Verdict |
|---|---|
| `no_quorum`, slow disks included | Kept. `has_several_failures` requires two failed nodes, in two zones if there are three, so one slow disk never qualifies, and none does while a leader plans. It is wider than necessary: it also stops the clock for minimums, which need no leader |
| `no_term`, `no_valid_token` | Kept. They need a partial cut together with a restart, a new user or 15 minutes, and a node that granted then would break the promise on stale terms |
| Demand of up to 5 epochs is idle | Kept, as a deviation from the brief's letter. It never applies to a minimum, and only to a pause of 200 ms, a cut of 300 ms or a link that a plan had removed. Such a burst gets no grant without a fault either, and the brief lets best effort be delayed |
| `delayed_map`, `failed_replacement` | Kept. Each needs a recorded fault or fade, and excuses only the first lost epoch: `unserved_minimum` and `slow_restore` still limit the outage to 2 s |
| `preemption`, `unobserved_preemption` | Kept. Both need a notice and a full beam, so the drop is not silent, and `unserved_minimum` still applies beside spare capacity. The second trusts the node's `floors` for at most 2 s |

No rule counts an acknowledged minimum that stays suspended after a single failure because admission control accepted too much: the notice and the lack of spare capacity excuse it.

## Review of the changes to the checker

An independent model reviewer, which wrote none of them, read each change that reports less. It also kept all exemptions above, and measured `no_valid_token`: a
partition of 40 minutes between satellites and controllers passes at 73.8% availability, a deviation from the brief. Any 10 ms lag of the host still makes `cpu_late_map` wide on a busy machine.

| Change | Verdict | Action |
|---|---|---|
| Suspensions are not judged beside unrecorded users | Rejected: after a machine's crash it hid an outage without a time limit | Bounded, counted as `unrecorded_users`, and no longer a pass |
| Ranks of the last 2 s are not judged | Too wide for fixed users | Vehicles only; documented |
| Ranks of an epoch before the window are not judged | Accepted: the cause cannot be seen | Documented |
| Seed `no-fault` 640186 is dropped | Rejected: it then ran nowhere | Restored |
| Terms of a request before the window; the link limit after a release | Accepted: both need a request that the history cannot have, and have negative tests | |
| A release leaves a request undecided, in both checkers | Accepted: `leaked_lease` limits the grants after it | |
| The restore clock stays as it was | Accepted: it is the brief's | |
| `TransferTest` counts a difference; `TimeoutJustifiesNoVoidedAnswer` is 10 s later; a lag row in `LateMapIsReportedApart`; at most 25 claims in `NoGapTest` | Accepted: as strict or stricter | |
| The test of stopped access nodes requires a displacement instead of no `cpu_late_map` | Accepted, slightly weaker. The unit test has the exact limit | |
| Two expected failures on real processes became planted tests | Accepted | |

It did not review the three actions, or the answer to a replaced request in `tests/independent`.
