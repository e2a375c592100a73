# Model review of changed tests and checkers: scale, uplink and bookings

A model that wrote none of the changes read those from 28c99c20 to f5d836fa that make a checker count less, or a test or scenario easier. For each it asked whether the old check was wrong,
whether the new one is as strict, and which real violation now passes. The review is by reading. It ran only `backhaul` seed 15 and its stored scenario, and reproduced no finding with a planted history.

## Findings, worst first

| Change | What it no longer detects | Smallest strict repair | State |
|---|---|---|---|
| `is_decided_at_position`, with bookings | A user that ever had a booking, even a future or cancelled one, is left out of the capacity test outside that booking. Its ordinary admission can overfill an area without an `overcommit` | Ignore only the requests that a booking covered | Repaired before it was merged. `OnlyARequestThatABookingCoveredIsUntestedAfterThatBooking` fails without the repair |
| `is_epoch_of_booking` | It excuses any lower rank for 5 s after a tenure with an assignment above 0 starts, which recurs in every history window after one takeover. It also excuses a user whose only booking is in the future | Require `is_takeover`, and a booking that has begun | Repaired before it was merged. `OnlyATakeoverAfterTheStartOfABookingExcusesALowerRank` fails without either condition |
| `Leadership::audit_users` counts queued users as forecast | The old audit was wrong to call a region leaderless for an arrival in the last instant. But a queue that never drains now passes too, unless a later request times out behind it | Refuse the audit once the queue has been nonempty for 1 s | Repaired in ad62ea5f. `LeaderWhoseQueueForTheForecastDoesNotDrainHasNoAudit` fails without the repair |
| `backhaul` seed 15 became an expected failure | The narrower gateway excuse exposed it, and the stored scenario is identical to the seed's. The seed passes again at 19a064d8, so it guards against no regression, and its stored scenario no longer shows the open bug | Restore the seed, and store one that fails | Repaired in 3888472c, which stores another failure of the class |
| The byte test of the service records | Its workload was replaced after it missed 0.1% by up to 0.47%. No test has faults that each hit most customers. The takeover test allows 4 wrong epochs, only where a change precedes the takeover | Keep the first workload as an expected failure | Repaired in 5cd249e8, for the takeover too |

## Accepted, with a remaining gap

| Change | Why the old check was wrong | What can now pass |
|---|---|---|
| `release_after_map` assumes a lead of 45 ms | A node with a contended beam starts its placement at least 45 ms ahead, and the send time of an older version does not show that | A node without a contended beam has a lead of 30 to 45 ms, so the excuse is up to 15 ms too wide there. That is one epoch per release, and the report counts each use |
| A rank may fall after a sequence gap at a takeover | A release and a new request can commit while the serving instance is paused | The first answer after the gap may state any rank, also if the unrecorded change only lowered the minimum. The rank epoch could be bounded by the predecessor's silence |
| A replica catches up only from the recorded leader | A follower does not replicate its log | The excuse depends on the product's choice of leader. It still needs failures in several zones and no possible quorum, and without a recorded leader the old rule applies |
| Links beyond 48 in a sample cost an eighth | A survey of 11,000 links was charged 1 ms, and takes 130 to 200 µs. It still costs at least 124 µs, and about 250 µs over 33 samples. Sparser skies are charged as before | The excess hid that a hold is charged 0.23 µs in the forecast, and takes 3 µs at 20 million users. A simulated registry under a dense sky can be too fast, so use `hold_benchmark` for its throughput |
| Ranks inside bookings | It knew no bookings. Inside one, not even a move may now lower the rank | A rank epoch of up to 62 s after leaving a booking passes. So does any rank epoch up to the answer's, within 5 s of a restart, pause or takeover of the host, once the user has had a booking that began |
| The class `payloads` has a higher lowest gateway limit, raised after a seed failed | 2 Mbit/s stood for 50 units, and is 10 at 376 MHz. The class `backhaul` keeps its limits | Nothing searches gateways of under 50 units, and the failing scenario was not stored |
| `customers.toml` splits regions at 400,000 users, not 500 | The low threshold was a side effect of asking for four regions | The 50.4 s include no split of a small region, and cannot be compared with the earlier attempts |

## Accepted

| Change | Why |
|---|---|
| `is_far_below_capacity` | It never skips a set that the exact test fails. For every lost node, the highest price is at least the lowest, the total rate at least the protected one, and the capacity at least that without the largest node. Both limits exceed 1. The beams are sorted by node, as its sums per node require |
| No `overcommit` for a link that the terminal evicted | Another beam's loss alone must have cost the minimum, and keeping the evicted link must not have served it. That other beam is still judged, and `displaced_minimum` is unchanged. Planted histories cover both sides |
| Two tests have deeper fades: 12 dB instead of 8, and 10 instead of 6 | Each needs an outage to compare, and copies now survive the old fade. Their assertions are unchanged |
| 12 expected failures became plain tests | All run in the pinned set, but none has a traced fix. A thirteenth, `single` 5500053, failed again and is an expected failure as it was before |
| The rain in `port.toml` starts at 60 s | `port-in-rain.toml` keeps the earlier rain, and both are pinned |
| `SpareBackhaul`, inherited grants, moves at a takeover, cuts between leaders, failed replacements | These excuse less than before |
| Beam counts, bandwidths and terminal types in the checkers | The default payload has the same limits. The tolerance of the interference bound only grows, which sends more epochs to the exact test |
| Uplink minimums | `served` needs both directions. The narrower spare capacity and support apply only to users with an uplink minimum |
| A grant without the uplink's power counts last among needed units | The real floor looked spare before. A user still needs only one minimum in all, and a planted history covers both sides |
| `test_uplink.py` permits 10% fewer lost epochs than the report | The test is new, and the independent checker divides power optimally. The report may only be the more pessimistic one, and both must count no violation |
| `test_api.py` | Only maps with typed values may have further keys. Of the outside hosts' answers, only the enrolment is validated against its schema |
| The example's installation test was removed | `test_outside_hosts.py` builds the example from the package and runs it through faults |

## Other observations

- `check` sizes uplink floors with the product's `radio/uplink.hpp`, and decides whether a position is booked with the product's `customer::find_booked_epoch`. An error there is invisible to it.
  `tests/independent` has its own uplink model, but knows no bookings.
- `check` still excuses `commit_timeout` during a cut between a region's leader and the registry's, although a detour now exists. The fault search therefore cannot detect a broken detour.
- With a signal cache that was not merged, the pinned seed `no-fault` 9400195 had 2 to 9 `displaced_minimum`, by its author's report. That is untraced, and has no expected failure.
- `get_unit_rate_bps` and `get_required_units` default to 144 MHz. Six uses in `src/` rely on that, and each needs a fixed reference: three scales of the bounds, the report's `reference_block_rate_kbps`,
  and the forecast's reference units, whose links are multiplied by their `bandwidth_scale`. The default stays for those and for the tests.

## Not reviewed

The checker's measures and reports, the antenna model in `received_power.cpp`, the Spin models, the new scenarios, and the bodies of most new tests.
