# Admitted users first: deadlines under a shortage of CPU time

## Problem

A leader and its terminal hosts shared one busy CPU for 12 s while 200,000 users with demand arrived. 38,430 acknowledged users then had no
link for over 5 s, in a valid run. A full-size `double-grant` had shown the same with 31,585 users.

Three causes combined.

- The leader acknowledged a best-effort user at the commit. Its first plan waited in one queue with all changes of demand and routine reviews.
  Admission is cheaper than planning, so that queue grew without bound.
- The terminal's fallback, a claim, needs a query and a second review. Both waited in one queue with all routine reviews, and the
  query's answer expired after 100 ms, so the second review started again.
- The retry after a `commit_timeout` waited in that queue too. The user then got grants over 5 s after its last refusal (`leaked_lease`).

## Design

| Where | Rule |
|---|---|
| `AcknowledgementQueue` | A first acknowledgement follows the pass that planned its lease, under any leader. Each waiting user has one stage |
| Planner | Expiring best-effort links, reservations and first links have queues ahead of routine work |
| `AdmissionService` | No newcomer is evaluated while those queues are 0.3 s late, or the routine one 2 s. After 7 s it gets a committed refusal |
| `ReviewQueue` | Reviews with a deadline have their own timers and queue. A due review moves there when its user needs it |
| `RoomCache` | An answer lasts until the review that asked for it can have read it |
| `UplinkSender` | Every request that an answer schedules leaves without a review. Running requests precede first ones |

## Options

| Option | Result |
|---|---|
| Only hold the acknowledgement (prototype) | One region passed 3 of 3 runs. Three regions on 7 cores had `unanswered_request` in 3 of 4 |
| First links at the priority of handovers (prototype) | Starved the handovers of minimums. They now follow those |
| Backpressure alone, or claims without a survey (prototype) | Still lost admissions |
| Plan before the commit, as for minimums | Not built: it plans each best-effort user twice |
| `commit_timeout` for as long as the shortage lasts | Not built: a terminal is owed a committed answer in 20 s |
| A new reason for the refusal | Not built: it needs a new ledger format. `overload_refusals_total` tells the cases apart |
| Evaluate newcomers whenever only routine work is late | Not built: a flood would then take the whole planner from admitted users' demand |

## What each step gained

One real run each, on a machine that others loaded. "Three regions" has 600,000 users on 7 cores, which they saturate, and confines
one leader and all 12 hosts to one busy CPU for 12 s.

| Program | One region | Three regions |
|---|---|---|
| 701d347 | 38,430 `lost_admission`, 65 `slow_restore` | Not run |
| Held acknowledgements, first-link queue, backpressure | No violation; 143,646 admitted after 24 s | Not run |
| And the terminal's queues | Not run | 24 `slow_restore`, 1 `displaced_minimum`; 541,543 admitted |
| And the queue of expiring links | No violation in 3 of 3 | No violation; 460,562 admitted |

The cost is in the last figures: a refused newcomer returns after 5 to 20 s, also if the shortage has ended.

## Floods

One run each. The new program includes concurrent changes to the forecast and the ranks. `crowd-failover` ran on 8 cores, which is too few: both
runs break promises, with a generator lag of 160 to 213 ms.

| Scenario | Measure | 701d347 | New |
|---|---|---|---|
| `zone-flood`, simulated | Admitted; of them minimums | 209,698; 6,721 | 211,669; 6,592 |
| | Answers: p50, p99, maximum | 408, 1,035, 2,235 ms | 452, 1,938, 2,321 ms |
| `crowd-failover`, real | Admitted; of them minimums | 1,433,817; 26,859 | 1,429,104; 26,595 |
| | Answers: p50, p99, maximum | 484, 3,793, 7,910 ms | 520, 3,142, 5,511 ms |
| | `unanswered_request`; `slow_restore` | 2,799; 1 | 74; 40 |
| | Minimum-rate availability | 99.99% | 99.07%, nearly all from missed maps; not traced |

The higher p99 of `zone-flood` is not traced either. A leader whose planner is late states a backlog of 1.75 s, which also postpones the repeat
after a lost answer.

## Open

Two of 48 seeds of the class `starved` had `unanswered_request` while a leader had 1.2 to 1.4% of a core. Its input queue grew by seconds, and overdue
requests wait in it like any datagram. Access nodes could send them to a follower as well.

## Wrong guesses

- **First links ahead of all best-effort work.** That included the handovers of admitted best-effort users, which were ordinary reviews. The traced ones of
  the 24 `slow_restore` were settings that the planner had missed. A review that is stuck behind routine work cannot become urgent by itself, so expiries have a second schedule.
- **An expiry only with a finished plan.** A handover's second step then had none, and the next beam change was missed. A unit test that never runs routine work found it.

## Races that the new timing exposed

Any change of timing draws new outcomes for all stored scenarios. Four of about 1,200 tests failed at some step.

| Test | Finding |
|---|---|
| `earlier_restore_hides_the_planned_floor`, 1 of 80 seeds | Fixed. An idle access node does not probe, so its first maps hid an older cut, and a congested host ignored the missed probe. The terminal released a working floor for that node |
| `timeout_from_before_a_host_restart`, 1 of 16 seeds | Not fixed; a later step changed the timing again. A handover of the leadership, a fade and a relay with 5% loss and 20% reordering delayed one adoption to 2.2 s |
| `no-fault` 4100290 | Not fixed; likewise. In rain over a full area, a lower rank took units that a suspended minimum could use |
| `BorderLoadTest.ConcurrentRequestsShareTheCapacityDespiteLossAndReordering` | Two regions admit 90, and one forecast 87 or 88 of the same requests, in either order, with a tolerance of 2. No lock timed out. The earlier code failed at 12 of 25 start times too |

## The resulting design

### Each role under a shortage

- A terminal host [keeps its links and paces recoveries](lateness.md#lateness-and-congestion).
- An access node withholds maps from a host that does not acknowledge them, and answers no repeated fence, claim or query while its input is old. If its maps are
  repeatedly late, it sends them up to 150 ms earlier, which delays plans and claims by as much. It then also
  [waits longer](restore-mechanisms.md#gateway-paths) for its gateways.
- A gateway drops input whose sender has timed out.
- Leaders and streams send less to a peer that acknowledges late.

### Queues

No step with a deadline waits behind routine work. A leader has [one queue per kind of step](association.md#a-pass). A terminal host repeats
requests without a review, and has four queues of reviews:

| Queue | Reviews | Share of a backlog |
|---|---|---|
| Minimums | All | 1/2 |
| Recoveries | A terminal that has lost a link and waits for a grant | 5/16 |
| Deadlines | A link can have ended; a claim or release; an admitted terminal without a link | 1/8 |
| Routine | Changed demand or grants; newcomers | 1/16 |

### Newcomers

Terminal hosts [throttle newcomers](newcomer-throttle.md), so the rest of this section concerns the requests within their windows, and customers.
A leader evaluates no new user while a planning step with a deadline has waited 0.3 s, or a routine one 2 s. The request gets
[`commit_timeout`](overdue-requests.md#overdue-requests) meanwhile. After 7 s it is refused with `no_capacity`, which `overload_refusals_total`
counts, and the terminal asks again in 5 to 20 s. Releases, transfers and changes of terms do not wait.

### Missed epochs

A leader logs each missed epoch:

```
missed epoch 195: the pass started 41 ms late and took 20 ms; input delay 261 ms
```

The two times may add up to 60 ms. A large input delay shows a backlog of messages, as after a failover. A pass plans for
at most 20 ms, so one that takes much longer has usually waited for a CPU.

### Limits under a shortage

- Overdue requests wait in a leader's input queue. With about 1% of a core, its answers to a flood can take over 5 s.
- When all satellites pause at once, as in `correlated-failures.toml`, the recoveries of 2 million users saturate 24 cores for
  about a second. Maps are then late, and 1,400 to 12,000 users in the largest cities [miss the 2 s limit](timeout-chains.md#deadlines).
- A pause of 200 to 400 ms of a node that is late already can leave idle users without their unit, beyond the first 20,000 or so per host.
