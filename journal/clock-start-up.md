# Clocks at start-up

## Problem

One first `up` on three cores never served: every gateway stayed at `clock_synchronized` 0 for 165 s.

A clock accepted a first consensus of up to 500 ms in width, but is synchronized only if both ends are within 250 ms of
its offset. With a consensus it follows only synchronized peers. If every first consensus was lopsided, as with round
trips of 250 to 500 ms, all clocks waited for each other for good.

## Options

`GatewayClockTest.StartConvergesAfterSlowRoundTrips` with 2,000 seeds for each of 1, 2, 3 and 12 gateways: 2 or 22 s with
one-way delays of 50 to 550 ms, then 36 s with 20 to 80 ms. Half are restarts of all nodes, and a third have one wall
clock that is wrong by up to 1 s.

| Variant | Never synchronized, of 8,000 | Correct wall clocks that end over 20 ms off, of 5,332 |
|---|---|---|
| `a14b530` | 136 | 74 |
| A consensus is always near the target offset | 0 | 129 |
| Also: restarted clocks ignore the midpoints of slow round trips to each other (chosen) | 0 | 0 |

The first change makes a clock reach the synchronized state without another sample. A first consensus that is not near
is rejected, and a later one moves the target. Moving the target for a first consensus too was not tried: a wait in
each peer's queue would shift all correct clocks the same way, away from the terminals' time.

## Remaining

With slow round trips and a wrong wall clock together, 101 of 2,668 starts ended with a clock more than 100 ms from true
time (98 before). The test has no access nodes, which give a restarted cluster the terminals' time.

60 runs of `simulate` with a slow relay at the start did not reproduce the hang, so it is not proven that the observed
one had this cause.

## The resulting design

### Clocks

[`EpochClock`](../src/protocol/epoch_clock.hpp) derives cluster time from round trips: access nodes ask gateways, which ask each other.

A node announces, plans or signs tokens only while its clock is *confirmed*: a majority of the confirmed clocks that answer
bounds its error by 250 ms. No timeout confirms a clock, so wrong wall clocks do not change cluster time.

| Case | Source of the time |
|---|---|
| First start | The majority of the wall clocks |
| Restart | Clocks that kept running |
| Restart of all nodes | Terminal hosts, through an access node. No region has a leader until one of each runs |

A clock stays confirmed if it loses its sources, or if one peer disagrees. If a majority contradicts it, an access node
falls silent, a leader ends its term, and `status` lists the node. A confirmed clock slews at 5%, and steps if an error above
250 ms lasts 3 s. After a step, an access node waits until every epoch that it announced has passed, and repeats its *start-up silence*.
That outlasts every grant of an earlier incarnation: 415 ms by default, plus as much as the node's clock can lag.

An access node that has restarted or corrected its clock also samples its terminal hosts every 5 s. It reports any difference that
the round trips prove, and all clocks then slew toward the hosts' time together. Above 250 ms, the node is silent meanwhile.

- An error below both the one-way delay and 16 ms is not corrected.
- A start converges only once round trips take less than 250 ms.
- A sleeping node takes no samples, so it notices drift only after its first map.
