# The capacity command

## Problem

A planner needs the number of minimums that a cluster would admit, without starting one. The command therefore runs the
cluster's own admission control on the scenario's requests.

## The resulting design

### Method

The command submits the minimums of all populations within 3,000 km (farther with wide beams or backhaul limits), in order of arrival (without `arrival_s`, the population comes after those before it), to
the cluster's own [admission control](../docs/capacity.md#what-fits), and repeats refused requests as
terminals do. If none of the population's is refused for capacity, it adds copies until one is.

[`[[service_changes]]`](../docs/scenario.md#service_changes) are submitted at their times, and a refused change is not repeated. The population must fit at its
peak, so its own reductions are ignored, as are those of others after its last request. A user counts as refused if its last increase is, or if any lacks capacity.
A change that lowers the minimum and adds protection is an increase. The population is also evaluated before changes that release capacity after its first
arrival: a user that is refused then counts as refused, and the least headroom applies.

An overloaded population can have more admitted than a smaller one's `capacity`, because places with
room go on filling after the first refusal.

### Limits

- Vehicles count at their position on arrival. Departures, fades and faults are ignored.
- The order and timing of requests affect how many fit: runs of 5,000 ferries admitted up to 3% fewer than the answer.
  The error is a share of the whole area's capacity: where another population left room for 98, a run admitted 15.
- The network is treated as one region, without `[[changes]]`.
- Of the peaks before changes that release capacity, at most 8 are evaluated: those whose demand differs most from that of the others. Each repeats the computation.
- Copies are evaluated only in the 128 tiles that fill fastest, which changed `capacity` by up to 1.4% in four populations.

## Agreement with a cluster that has customers

Three rules were considered for [who counts as an existing customer](bugs/capacity-offers-what-customers-hold.md). The populations of included files miss a population that is appended to a copy of the file.
All other populations would put a town behind the population that is planned after it. So it is those that precede the chosen one, unless that has an `arrival_s`.

`benchmarks/capacity_agreement.py`, seeds 1 to 50: 192 to 600 satellites of 1 to 16 beams, some with limited feeders or gateways, and a town that fills 20 to 90% of its area. The new population has the default `arrival_s`.

The promise is that a run admits at most 3% of the area's capacity less. That capacity is the new population's `capacity` without the town.

| Against the simulation | Over 3% too high | Errors |
|---|---|---|
| `capacity`, against a population of that size. It can only err upwards | 9 of 50 | 0 to +19.0% |
| `admitted`, for a population that is half as large again | 10 of 50 | -4.1 to +14.8% |
| A second simulation of the latter, whose users arrive at one instant and not within 2 s | 0 of 50 | -16.2 to +1.7% |

[Unused quota](bugs/unused-quota-is-never-returned.md) caused most of that, and 2 networks now miss the promise. The rest of this section describes the state before.

**The promise was missed** in 15 networks. The misses of `capacity` are by at most 8 minimums, in areas that hold at most 190. Those of `admitted` are by at most 9, except for 58 of 713 (seed 36) and 30 of 584 (seed 50), which were not traced.

An earlier measurement divided by the new population's admissions, and counted errors in both directions. It had 38 (`capacity`) and 33 (`admitted`) within 3%, and 33 and 6 for fcdbfdfd. The attempts below use that measure.

In the two misses that were traced, both forecasts got the same loads in nearly the same order. In one, the cluster's refused at an instant that did not limit the command's, after 18 users instead of 24.
In the other, the command admitted more when it repeated the refused requests. So the forecast's result depends on its history, and 3% needs a forecast whose result does not. These did not help:

| Attempt | Result on 9 to 16 networks with a difference |
|---|---|
| Advance the forecast's epoch with the arrivals | One improved, from 3 to the simulated 0. Not kept |
| Use the registry's `admit_requests` | No change |
| Start the forecast up to 10 s later | Changes in three of nine, in both directions |
| Simulate 90 s instead of 34, on all 50 | 39 and 32 within 3% |
