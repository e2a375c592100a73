# The capacity command

## Problem

A planner needs the number of minimums that a cluster would admit, without starting one. The command therefore runs the
cluster's own admission control on the scenario's requests.

## The resulting design

### Method

The command submits the minimums of all populations within 3,000 km (farther with backhaul limits), in order of arrival, to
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
