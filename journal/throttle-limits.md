# The limits of the newcomer throttle

## Problem

The [throttle](newcomer-throttle.md) needed over 2 minutes for the arrivals of `zanthe-faults` on 12 cores, and refused a part of a burst on an idle cluster. Yet it admitted far too many where only the access nodes lacked CPU time.

## Measurement

Hosts logged the means of their signals every 2 s. All full-size runs are single runs on 32 virtual AMD EPYC cores, mostly two or three side by side, which makes each core slower.

| Case, with the throttle weakened | Host's stall per epoch | Its input delay | Nodes' timer delay | Links with a late map |
|---|---|---|---|---|
| 12 cores with 2 million admitted, settled | 28 to 39 ms | 12 to 19 ms | 6 to 9 ms | 0 to 1.2% |
| 10 cores, still admitting | 52 to 59 ms | 29 to 42 ms | 9 to 13 ms | 0.5 to 3% |
| Access nodes on 3 cores, overloaded | 50 to 56 ms | 18 to 24 ms | 190 to 200 ms | 42 to 45% |

So the old limit of 30 ms for the stall was below the steady state of a machine that carries the load. The map delay added two things: a host's input delay, of which 20 ms are harmless, and the nodes' delay, of which they are not.

**The worst figures were an error of the benchmark.** `run_confined.py` moved the roles at the first progress line, after 2 s of arrivals on all CPUs. With only that corrected, access nodes on 2 cores admitted 58,700 instead of 344,000, and control on 1 core 23,492 instead of 299,000.

**Several cases are below the fixed cost.** With 30,797 users admitted and the others refused, the cluster took 4.4 cores: access nodes about 2.0, hosts 1.8, controllers 0.8 and gateways 0.5, by their own counters. No throttle makes 4 cores, access nodes on 2 or control on 1 pass.
The hosts' profile under refusals was flat, so longer retry delays and refusals in groups were not built.

## Changes

| Change | Evidence |
|---|---|
| The map delay omits the host's input delay, and its limit is 15 ms instead of 25 | 9 instead of 17 failures in the set below |
| New signal: 1% of the links with a late map. Limits of 45 ms for the stall and 220 ms for reviews | With 2% and 50 ms, 12 cores had 1.81 million after 20 s. With 4% and 70 ms they had 1.89 million, so higher limits gain little |
| A window's growth stays slow for some seconds after an overload | 17 instead of 27 failures in the set below |
| A request at its deadline is sent while the window is in its slow start and the region decides | [Idle bursts](bugs/idle-cluster-refuses-a-burst.md) |
| The cluster's size exempts from the delays, and small hosts share the initial window | [Small hosts](bugs/small-hosts-ignore-an-overload.md) |
| Undecided minimums open the window only in an epoch with a receipt | A unit test |

The set is the 15 seeds from 61000000 to 61000119 of the class `overload` that confine only the access nodes, and `many_hosts_overload_access_nodes`, each with three values of `run.seed`. It had 29 failures in 48 runs before, and 9 after. The limits were tuned on it.

| `zanthe-faults` | Before | After |
|---|---|---|
| 32 cores | All admitted, 0 violations | The same, without a refusal; 9.1 lost epochs per million |
| 12 cores | 1.24 million after 50 s | 1.85 million after 20 s; 0 violations |
| 10 cores, at the end | 1.37 million | 1.97 million; 0 violations |
| 8 cores, at the end | 328,000; 99.94%; 633 violations | 1.21 million; **99.80%; 4,778 violations** |

Worse runs, all with intermediate limits. While other guests took CPU time, 32 cores refused 29,756 requests once, `hot-region` had 2,986 violations, and 10 and 8 cores collapsed to 96% and 93%. Another run on 10 cores had 9 `slow_restore`.

## What failed

- **Sending at the deadline whenever the wait had seen no overload.** After a short overload, a small window released 14,000 retries at once. `overload_of_all_roles` failed 3 of 12 seeds instead of none.
- **Sharing the 300 unthrottled users between small hosts.** `many_hosts_overload_access_nodes` failed 8 of 12 seeds instead of 4 of 8, and later in the run. The cause was not traced.
- **A gain of 1 instead of 1.5, or a slower rise of the shortest flight.** Each left 13 of those 17 failures, and slows an idle cluster.
- **Limits of 38 ms and 1%.** On 8 cores that admitted 454,000 in 60 s, still with 1,109 violations.

## What stands in the way

- **Nodes hide their load.** After the first delays they spread their maps, and the map delay falls from 14 to 2 ms while the load doubles. It rises again only at saturation. Their CPU utilisation would be a linear signal; that needs a field in the maps, and was not built.
- **An overload of access nodes can sustain itself.** On 3 cores, 171,000 users had a map delay of 15 ms, and later 80 ms for 40 s without a further admission. The last run there, with a limit of 25 ms, admitted 487,000 at 91%.
- **`hot-region` admits 1.55 million, not 1.69.** From 40 to 48 s its windows were open, at an overload below 0.1, and the count did not rise. So admission control refuses the rest; the throttle only gives the last answer. Why that limit is lower was not traced.
