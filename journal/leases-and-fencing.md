# Leases, fencing and clocks at the access node

## Problem

An access node forgets everything at a restart, and its wall clock can be wrong. It must still never
announce a unit twice, lower a version or accept a deposed leader, and it should serve again in
about 1 s. Figures below come from 500 trials each on the unit tests' fixture, in virtual time.

## Intervals instead of estimates

With 20 to 80 ms in each direction, the midpoint of one round trip is wrong by up to 30 ms, which is
the whole lead of a grant map. A filter over midpoints would disturb correct clocks, so it was not
built. A round trip does prove an interval, and a correct clock lies in every interval of a correct
peer. The clock therefore moves only when a majority excludes it. In the tests a correct clock stays
exact with two wrong peers of five.

Intervals cannot see an error below the one-way delay, so the midpoint of many samples is trusted to
16 ms. The first version counted all samples, and responses held for 300 ms moved a correct clock by
16.4 ms. Now only round trips of up to 170 ms count toward that trust.

| After a restart with the wall clock 550 ms behind | One way 15 to 45 ms | One way 20 to 80 ms |
|---|---|---|
| Time until the node serves, median / max | 897 / 945 ms | 897 / 946 ms |
| Clock error at that time, median / max | 0.5 / 3.8 ms | 1.4 / 9.4 ms |

The error bound of 250 ms is far above those errors. It cost 500 ms of the start-up silence
(now 250 ms and the measured lag; see [shortages.md](shortages.md#the-start-up-silence)), and
lets a node synchronize over round trips of up to 500 ms.

## A silent node withholds its fence reply

A node that answered a fence during its silence would be given users that it cannot serve yet. One
that ignored the fence would start the confirmation of the term only afterwards. The node accepts
the fence and withholds its segments, so the confirmation overlaps the silence.

## Gateway silence is counted in epochs

A timeout on the clock would expire during a pause of the process, and announce a cut that does not
exist. The node counts the epochs in which it probed and got no reply. It probes other gateways after
one such epoch, so their replies arrive before the third.

| Min / median / max | One way 15 to 45 ms | One way 20 to 80 ms |
|---|---|---|
| Active gateway killed, until the switch | 5 / 247 / 300 ms | 199 / 301 / 400 ms |
| All probes lost, until the `no_gateway` map | 301 / 350 / 400 ms | 301 / 420 / 500 ms |

Replies in flight still arrived in these trials, as in an outbound cut. The goal was 300 ms for a cut.
Two silent epochs would meet it, but would leave the other gateways one epoch to reply before every
link of the node drops.

## Planted bugs

| Change | Tests that fail |
|---|---|
| A change of lease type forgets the longer renewal that was announced | The scripted test and both randomised tests |
| No start-up silence | All five restart tests, which require the silence. The randomised test passes, so it does not cover this rule |
| No eviction for a fragmented floor | The scripted test only |
