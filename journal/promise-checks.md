# Checks of the promises after the last fixes

A model that had not written the changes under test listed the promises from the requirements and `docs/`, recorded
runs with faults, and checked the exported tables with [the second checker](independent-check.md).

| Promise | Evidence |
|---|---|
| No unit has two users; stale terms are rejected | `double_grant`, `stale_term` |
| An acknowledged minimum is never refused, lowered, forgotten, or unserved for 2 s beside spare capacity or without a notice | `lost_admission`, `unserved_minimum` |
| Versions only rise, and each has one content | `version_regression` |
| A working grant follows a drop within 2 s | `slow_restore` |
| A request has one answer within 5 s, and a refusal has a reason | `unanswered_request`, `invalid_answer` |
| An answer is `voided` only in a race with a `commit_timeout` | `invalid_answer` |
| No overcommitment or displacement; at most `max_links` links | `overcommit`, `link_limit` |
| Service continues on a stalled or full history disk | Not checked here; `tests/end_to_end/test_operations.py` covers a failing disk |
| Admissions fit after one failure, and above the best-effort floor | Not checked here: it needs future orbits. `tests/admission_bound` covers the first |
| A refusal has a retry delay; a suspended minimum resumes before a newcomer | Not checked here |

## The check at `de97f41`

One run on 1,456 processes, with a random seed:

```sh
skylease run scenarios/zanthe-faults.toml --seed 105731 --output out
/usr/bin/python3 -m tests.independent out --users 110000-139999 --users 1150000-1159999 \
  --users 1590000-1599999 --users 1640000-1649999 --users 1700000-1709999 --jobs 8
/usr/bin/python3 -m tests.independent out --users 1666000-1667999 --jobs 3
```

| Check | Scope | Result |
|---|---|---|
| `skylease run` | 2 million users | Valid, with a p99.9 generator lag of 10.7 ms. No violation; availability 99.99614%; one missed epoch |
| Independent, safety | All 30,836,945 grant rows | No violation |
| Independent, deadlines | 70,000 users and 44,728 link drops. Of the 295,535 users with a link to an access node when it failed, these ranges have 35,473 | No violation or disagreement |
| The same, around the slowest restore | 2,000 users and 696 link drops | No violation or disagreement |

The slowest best-effort restore in the report is 45.1 s. A satellite was killed at 46.091 s, and a train that it served
was in a tunnel from 46.1 to 91.1 s. Its users had a grant at 91.2 s. No access node was usable meanwhile, so no promise
was broken, but `restore_ms` includes time without coverage that begins after the drop.

## The check at `bcfdd5b`

### Full size

The seed was random. For each of the 17 failures of an access node, the ranges include the block of 5,000 users with the
most links to that node, and the block with the most minimums among those.

```sh
skylease run scenarios/zanthe-faults.toml --seed 620746 --output out
/usr/bin/python3 -m tests.independent out --jobs 14 \
  --users 25000-29999 --users 130000-134999 --users 205000-209999 --users 375000-379999 \
  --users 520000-524999 --users 605000-609999 --users 620000-624999 --users 1330000-1334999 \
  --users 1565000-1574999 --users 1590000-1594999 --users 1615000-1624999 --users 1640000-1644999 \
  --users 1655000-1659999 --users 1705000-1714999 --users 1720000-1734999 --users 1825000-1829999 \
  --users 1865000-1869999 --users 1905000-1909999 --users 1925000-1929999 --users 1935000-1939999 \
  --users 1945000-1949999
```

| Check | Scope | Result |
|---|---|---|
| `skylease run` | 2 million users, 1,496 processes, 32 cores | Valid, with a p99.9 generator lag of 11.0 ms. No violation; availability 99.99580%; no missed epoch |
| Independent, safety | All 31,558,022 grant rows | No violation |
| Independent, deadlines | 130,000 users and 49,172 link drops. Of the 325,479 users with a link to an access node when it failed, these ranges have 42,496, of which 3,096 have a minimum | No violation or disagreement |

An earlier run, of `c949485` with seed 920892, shared the machine with a fault search and was invalid: its generator lag
was 44.8 ms. The report had no violation, but the second checker found 21 grants without a link in 33,845,008 rows.
That was its own error. A link that is evicted before its deferred start has an empty row, and the next link to that
node can start at the same instant. The check took the empty row. It now takes the longer one, and finds none. The
deadlines of 135,000 users had no violation.

### Small scenarios

147 scenarios from `fault_search --write-scenario` were simulated, and both checkers examined all 17,980 users.

| Seeds | Scenarios | Selection or added faults |
|---|---|---|
| 7231696 to 7231895 | 77 | Those with 40 Mbit/s minimums, or with syncs of 200 ms or more |
| 7231896 to 7231935 | 40 | Syncs of 1 to 3 s on all disks during the arrivals, and a leader's failure. They have 1,378 `commit_timeout` rows and 43 `voided` ones |
| 7231936 to 7231965 | 30 | Repeated pauses of 80 to 200 ms of a busiest satellite |

The reports have no violation, and the second checker found no safety violation. In 103 scenarios the two agree
exactly, also on the lost user-epochs. The other 44 were checked again with the paths to gateways computed from `run.json`:

| Disagreement | Scenarios | Cause |
|---|---|---|
| Other counts of user-epochs | 16 | The `faults` table has no peers of a cut, and the second checker ignores failures of all gateways. With the true paths, all counts are equal |
| 1,543 `slow_restore` | 23 | Idle users without a minimum, whose link was interrupted for at most 300 ms. The product's checker [exempts them](../docs/report.md#violations) |
| 98 `unanswered_request`, 136 `slow_restore`, 2 `unserved_minimum` | 9 | All disks were slow. The product's checker counts that as a time without a quorum, and each wait is within its limit without that time |

Four scenarios are in two rows. The last two rows are real waits beyond the limits, which the documented exceptions excuse.
