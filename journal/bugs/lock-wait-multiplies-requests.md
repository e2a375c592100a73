# The wait for border locks multiplied the repeats of requests

- **Found by** a full-size run of `double-grant`, as a regression of the border lock: 974 `unanswered_request` and 124 `leaked_lease` in a valid run.
- **Cause.** A leader's receipts state how long requests can wait, so that terminals postpone their repeats. That time counted only computation.
  Requests that waited for a lock were repeated every 250 ms. Probably their hosts then fell behind with the overdue ones, which some sent only 5 times in 5 s.
- **Invariant and fix.** The stated backlog includes every queue in which a request can wait. It now adds the age of the oldest lock queue.
- **Test.** `BorderLoadTest.WaitForALockPostponesTheRepeatsOfARequest`.

`skylease run scenarios/double-grant.toml`, seeds 7301, 7302 and 7303. Each pair of columns ran alternately on one 32-core machine, and all runs are valid.
With seed 7301, the virtual CPUs of the second pair waited 40 and 54 s for their host.

| Measure | 918e892 | 88ec107 | 077fa8e | With the fix |
|---|---|---|---|---|
| Median answer, s | 0.50; 0.46; 0.43 | 1.83; 1.49; 1.40 | 1.95; 1.19; 1.17 | 1.33; 0.99; 0.91 |
| Slowest answer, s | 5.3; 4.3; 2.6 | 7.7; 4.8; 4.0 | 7.6; 5.7; 4.4 | 4.1; 2.7; 2.7 |
| `unanswered_request` | 12; 0; 0 | 596; 0; 0 | 8,545; 77; 0 | 0; 0; 0 |
| `leaked_lease` | 0; 1; 0 | 85; 23; 0 | 574; 3; 0 | 19; 0; 0 |
| Other violations | 15; 11; 0 | 442; 0; 0 | 18,194; 1; 0 | 1; 0; 0 |

**Open.** On contended CPUs, a few users still get grants over 5 s after a `commit_timeout`, before their acknowledgement. The locks still double the median answer time.
Admitting without a lock while a tile is far from full would remove most of that wait. It was not tried.
