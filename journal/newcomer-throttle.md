# Throttling newcomers at the terminal hosts

## Problem

Under a CPU shortage everybody was admitted, and the admitted then lost their maps. Requests bypassed flow control and were repeated after 250 ms, before the usual answer of 330 ms, or 1.1 s for a minimum.
Only a late planner refused, after 7 s and with a commit. With controllers and gateways on one CPU, 500,000 users sent 3.7 million requests and got 2.9 million `commit_timeout`; 24,571 were admitted.

An earlier prototype had a window of requests, but hid the wait for it from the checker, and its signal, the map advance, admitted a tenth of the users.

## Design

[design.md](../docs/design.md#newcomers) has the limits.

| Part | Rule |
|---|---|
| Checkers | The 5 s start at the row `queued`. `overloaded` answers only an unsent request, and the next is due within 20 s |
| `NewcomerThrottle` | One window per host and region, paced over three epochs. Minimums leave the queue first, and each class has its own slots, so an outage of the registry stops no best effort |
| Refusal | The host's own, under a reason of its own. Nothing was sent, so it needs no commit, sequence number or disk write. It still works when no controller gets any CPU time |
| `RequestWindow` | Closed while the median of five samples exceeds the limit, and it then shrinks by 15% per epoch. Otherwise each decision adds 1.5 (1 - overload)² slots |
| Meters | Maps carry their node's timer delay, and downlinks the leader's stall. Old releases omit both, which reads as 0 |
| Repeats | A receipt of a ready leader postpones the repeat until the usual answer: 1.004 requests per user instead of about 1.8 |

An admission costs about as much as serving its user for 9 s. The delays therefore rise during the ramp before the steady load is too high, which covers the cost that shows later.

| Option | Verdict |
|---|---|
| The leader refuses without a commit | Not built: a duplicate can still be admitted later, and the refusal needs the CPU that is short |
| The leader broadcasts a window | Not built: the hosts see the maps' delay, and the leader does not |
| The share of late maps as the signal | Rejected: the map advance hides it until the nodes are saturated |
| The share of receipt timeouts | Not built: a lossy relay would refuse users that fit |

## What failed

- **Growth by time.** The window reached 7,000 before the first delay was visible, and 11 of the 23 bursts of `fault_search --class overload` failed. With growth by decisions, pacing and a start at 512, 1 failed. With lower limits and a start at 256, none did.
- **Limits of 40 ms for maps and 50 ms for stalls.** On 2 cores that admitted 166,558 users with 5,489 `slow_restore`. Limits of 25 and 30 ms admitted 146,334 without a violation, in a simultaneous run.
- **Receipts alone for the controllers' CPU.** Gateways discard late uplinks, so the surviving receipts look punctual: 12,465 `unanswered_request` in one run. The leader now states its stall.
- **A small host recognised by the links of its recent maps.** An overloaded host got few maps, looked small, and admitted 7,874 minimums at an overload of up to 115.
- **Halving in each epoch of overload.** With 20 million users, hosts with a typical overload of 0.55 kept their windows near 0 for much of the run.
- **The shortest receipt of a host's lifetime as the round trip.** A tester showed that a path that became slower refused everybody for good.
- **Growth by the requests sent 3 epochs ago.** It removed the 6,175 refusals of a burst of 40,000 over a round trip of 160 ms, but opened the window to a leader that decides nothing.

## Measurements

Single runs of real processes, on cores of a machine that other jobs saturated, so a core's speed varied between runs. Only the run marked valid was valid by generator lag. All have 500,000 users, unless stated.

| Case | Program | Admitted | Minimums served | Violations |
|---|---|---|---|---|
| `south-america-regions`, controllers, gateways and registry on 1 core | Before | 24,571 | 99.83% | 287,498 |
| | Limit of 40% for the leader's stall; valid | 18,317 | 100% | 0 |
| | 75%; 89% | 42,082; 74,677 | 100% | 21; 151, nearly all `unadopted_claim` |
| `south-america-five-regions`, 4 cores | Limits of 40 and 50 ms | 500,000 after 34 s | 99.991% | 0 |
| The same, 2 cores | Before, with 100,000; 200,000 users | All | 100%; 99.72% | 0; 392 |
| | Limits of 25 and 30 ms, with faster growth and no signal from the leader | 146,334 | 99.96% | 0 |
| | Final rules, two seeds | 26,275; 22,567 | 99.991%; 99.997% | 0; 1 `displaced_minimum` |
| The same, 1 core | Before, with 20,000; 500,000 users | 20,000; 18,347 | 83%; 6% | 2,250; 38,127 |

The chosen limit for the leader, 67%, lies between the measured ones. The runs with controllers on one core include the timeout extensions of replicas and gateways, so those gains are not this change's alone.

At full size, one run of `zanthe-faults` each: on 32 cores no user was refused, with 0 violations and 8.4 lost epochs per million. On 10 cores, beside another run, 1.18 million were admitted,
with 103 lost epochs per million and 2,319 `unserved_minimum`.

## What stands in the way

- **Fixed costs.** On 2 cores the cluster used 1.84 with 26,275 admitted users, and 1.47 with 100,000 users in all. The larger scenario has 10 hosts instead of 2, and they took 24 s of CPU time instead of 10 s:
  each host has its own sessions, and refused users still generate demand and history rows.
- **Minimums come first, and cost most.** Half of those 26,275 users had a minimum, against 5.5% of all, and the registry took twice the CPU time. Counted in users, that run admitted a quarter of what the earlier program carries.
- **Many hosts overshoot together.** See [throttle-limits.md](throttle-limits.md), which also replaces the limits above.
- **Nobody leaves.** A window cannot undo an admission, so a later loss of CPU time still delays the admitted users' maps.
- **Customers are not throttled.** The registry sends their requests, and only the leader's planner refuses them, after 7 s and with a commit. Admitted users' repeated requests have no window either.
