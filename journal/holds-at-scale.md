# Holds at 20 million users

## Problem

`zanthe-10x-hotspots.toml` sends 1,365,100 minimums to the registry within 10 s, from 25,000 tiles under 12,000 satellites. Only the forecast had been measured at that size, and it kept up:
`forecast_benchmark` answered within 1.5 s, in 14 core-seconds. Sessions, Raft, snapshots and a failover had not.

`hold_benchmark` runs the real hold clients and replicas in the simulator, and charges the replicas their wall time. All rows are single runs on 4 cores of a machine with a load average of 25 to 35.

## Where the time went

| Thread of the leader | Busy in the burst | Cause |
|---|---|---|
| Event loop | 70 to 80%, without receiving | Each minimum was committed twice: as a hold, and as a charge that differed only in its admission epoch. Four snapshots of up to 47 MB discarded nothing |
| Forecast | All of the first 2.5 s, then 60 to 75% | 24,000 first surveys take 1.1 s on four threads, and their reservations 0.8 s on one. A hold then takes 3 µs, mostly cache misses |
| Forecast of a new leader | For 9 s | Charges were loaded in hash order, at 3 µs each. Each call evaluated all 400,000 waiting requests again, for 700 surveys. Each survey scanned the backlog of 25,000 tiles |

## Changes

| Change | Gain |
|---|---|
| A region omits a statement that equals its hold | With the next: 30,000 instead of 50,000 datagrams per second, 5 instead of 10 MB written, and a median of 0.34 instead of 0.6 s after the first 4 s |
| Raft writes a snapshot of over 4 MiB only if that halves the file | No snapshot in the burst, in regions too. The largest write has 4 instead of 47 MB |
| A new leader loads its charges in the order of tiles | 0.7 instead of 2.5 s |
| A call surveys more tiles the more requests wait; the backlog is summed per tile group | With the last: the longest verdict after a kill at 8 s takes 5.2 to 6.8 s instead of 11.3 to 11.4 |
| Tiles of one group are surveyed together, sample by sample | About 15% of the time for links, which is within the noise of these runs |
| Shards of the charge table have unequal sizes | They had all rehashed in one event of 66 to 171 ms. The longest event now takes 26 ms |

The omission starts with a leader's first burst. It moves the simulator's random streams, and so had changed six pinned seeds when it applied to every request.

The cost model charged 90 ns for each of a survey's 11,000 links, where a survey takes 130 to 200 µs. A simulated registry therefore decided 27,000 holds per second. Links beyond 48 in a sample now cost an eighth.

## Wrong guesses

- Transparent huge pages for the replicas, as controllers have them: first touches took 3.7 s in this virtual machine, and the first verdicts came 1 s later. Not kept.
- Surveys were taken for the main cost. They are a quarter of the forecast's time.

## What stands in the way

- The limit for a verdict is two round trips, about 0.25 s here. The first 3 s exceed that by up to 2.6 s, and a failover at the peak by 5 to 6.5 s. Terminals get `commit_timeout` meanwhile, and their requests stay queued.
  Half of that time is serial: reservations write all 33 ledgers on one thread. A follower with a warm forecast would remove the failover's share, for four times the CPU time. Neither was built.
- 40 areas that fill at once under 1,200 satellites still time out. Their scans take 48 core-seconds in 12 s, and the profile is flat geometry: penalties 25%, orbits 18%, links 11%. More cores are the only remedy found.

## On overloaded machines

[With 20 million users on 200 cores](where-the-time-goes.md), the registry ended in terms 29 and 53, and admitted few minimums. Its replicas had no log of elections. They got 0.1 to 0.25 cores, up to 385 of their timers were
over 20 ms late, and forwarders dropped a tenth of the packets. The likely chain, which was not reproduced: a gap of 290 ms starts an election and a rebuild, and one of 450 ms ends a session, after which the region states its whole ledger again.

Both timeouts now grow by up to 1 s with the size of the network, which a real failover also pays. The launcher gives the replicas the weight of 29 nodes and all CPUs. Replicas lengthen the retry delay of `commit_timeout`
in a lasting overload, in which 43 million repeats had added load. None of the three has been measured at that size yet. The figures above precede the longer timeouts.

## A cut between the two leaders

| Option | Verdict |
|---|---|
| The region hands over to a follower that reaches the registry | Rejected: every follower would need a session, and a cut between two machines would move 20 leaders |
| A follower of the registry proxies calls | Rejected: the registry's calls to the region would need a second proxy |
| **A follower of the registry forwards copies of datagrams** | Built. It serves the calls of both sides. A region starts it only after 1 s in which some replicas reject its probes and others are silent, so an election or a dead registry adds nothing |

API agents and terminal hosts [take the same detours](bugs/partial-cut-stops-changes.md). `check` excuses `commit_timeout` only while no follower of the registry reaches both leaders.

## The resulting design

### Speed of holds

[`hold_benchmark`](../benchmarks/README.md) sends the 1,365,100 minimums of `zanthe-10x-hotspots.toml` within 10 s. The leader had 4 cores of a loaded AMD EPYC.
A terminal whose verdict is [overdue](overdue-requests.md#overdue-requests) gets `commit_timeout`, and later its answer.

| Requests | Verdict: median; longest |
|---|---|
| In the first 4 s, while tiles are surveyed | 0.5 to 1.5 s; 2.9 s |
| Later | 0.35 s; 0.9 s |
| After the leader is killed at 8 s, without the longer timeouts | 2.5 to 4.9 s; 6.8 s |
