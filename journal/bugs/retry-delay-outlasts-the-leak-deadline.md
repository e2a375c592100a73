# The retry delay of `commit_timeout` outlasted the leak deadline

**Found by** the run with 20 million users on 400 cores: 65 `leaked_lease` among the ocean fleets. Its history was not kept, so this is the probable cause, not a traced one.

A request that has had a `commit_timeout` can still commit and get units. That is safe while the terminal asks again within 5 s. Under a lasting overload, a replica
multiplied the retry delay by up to 8, to 16 s. If the acknowledgement was late or lost, a refused user then held units.

| Option | Verdict |
|---|---|
| Discard a request that the leader last received 3 s ago | Rejected: under overload the oldest requests would lose their turn, and get no decision for 20 s |
| Admit it, but plan no units until the terminal reports | Rejected: a minimum would be acknowledged without its floor |
| A delay of at most 3.6 s, asserted against the deadline | Chosen |

The long delay had damped the load. A retry after a delay of over 2.5 s is therefore sent once, and repeated only when it is overdue: 2 transmissions in 5 s instead of 7 in 12 s.

| Simulation, one seed each | `leaked_lease` before; after |
|---|---|
| 20,000 users, 80% with minimums, 2% relay loss, controllers with 2% of a core | 363; 0 |
| 50,000 ships within 4,000 km under 12,000 satellites, with all roles starved: controllers 5%, hosts 6%, satellites 3% or 0.3% | 147; 75 |

In the one user of those 75 that was traced, the starved host sent the due request 15 s late. Such a run also has 35,000 `unanswered_request`, of which the real run had none. With 2.4 to 5 times that CPU time, the ships kept all promises.

**Tests:** `TimeoutBackoffTest.RetryPrecedesTheLeakDeadlineAtEveryFactor` and `RoutineBacklogTest.RetryAfterAnOverloadIsRepeatedOnlyOnceItIsOverdue`.

**Not reproduced:** the one `lost_admission` of the real run. None of these simulations had one.
