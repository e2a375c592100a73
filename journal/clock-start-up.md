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
