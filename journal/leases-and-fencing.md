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

## The resulting design

### Sessions and fencing

An access node keeps, per region and in memory only, the highest term that it accepted and at most one open session.

| Message | Condition | Result |
|---|---|---|
| `Fence`, `SessionSegment`, a leader's `Downlink` | the term is below the highest | `STALE_TERM` |
| `Fence` | no term accepted yet, and `confirmed_incarnation` is not this incarnation | `WRONG_INCARNATION` |
| `Fence` | (term, session) is above every earlier one | accepted |
| `SessionSegment` | another incarnation | `WRONG_INCARNATION` |
| `Fence`, `SessionSegment` | any other session | `STALE_SESSION` |
| `Plan` | a bad row, a user named twice, or a digest that differs | `MALFORMED`, `DIGEST_MISMATCH`; the session closes |

After `WRONG_INCARNATION` the leader has its quorum confirm its term, then fences again. An accepted fence keeps all
leases and sends them to the leader, which adopts them and plans only differences. Failover and resynchronisation are
therefore the same exchange, and move no user. An access node that does not serve acknowledges no plan, so no leader moves
users to it.

A candidate sends *provisional* fences, so that it has the leases when it wins. The access node accepts that term only with a
segment or an ordinary fence, which only a leader sends. A provisional fence must be above every session ever opened, so a replayed one closes none.

An access node without a term asks the leader for one at a terminal's first query, and grants no claim for 800 ms. After that it
grants claims under term 0 until it is fenced. Such a grant has the origin `restore`, and rests on the token alone.

To save that wait, a leader sends an `advance_fence` to each access node that can cover its users within 15 minutes,
or within 250 km of them. It needs the same confirmation, and opens no session.

### Finding the leader

An access node without contact to its leader sends `Hello` to all replicas, through each gateway path in turn. If only a follower
reaches the node, or the leader reaches no gateway, the leader transfers its leadership. That interrupts all plans, so each
responsive node lengthens the wait for it.

### Leases

A lease gives a link a beam, a modulation, a floor and a cap; a plan also gives each beam a [level](placement.md#shares).
Every accepted plan renews all of the region's leases for `lease_epochs`. When they expire, the session closes and the links
continue as claims. The access node tells each leader what the other regions use.

| Lease | Meaning |
|---|---|
| Cap 0 | A *standby*: a link without traffic |
| `tentative` | Reserves for an uncommitted admission, and is never announced. It is reported in `unmet_users` unless all floors fit beside the largest sum of `reserve_units` that protects any one other node |
| `protection`, with a floor | A dedicated copy of a minimum |
| `protection`, without a floor | A shared copy of `reserve_units`, whose weight holds its [options](../src/radio/shared_copy.hpp). With a higher cap, it is best effort |

During a transfer two regions can lease one link, and the lease that matches the held floor is in force.

### Grant maps

An access node sends each terminal host that has links a map 30 to 45 ms before every epoch: the links that changed, and
a renewal of the others. A link's version is the epoch of the map that last named it.

The host applies maps in order, and asks for a missing one. A map that arrives after its epoch began gives no right to
that epoch. When two maps in a row are missing, or one says `no_gateway`, the links count as dropped until the next usable
map, unless the host [expects lateness](lateness.md#lateness-and-congestion). A new session ends all links of the previous
one, and is accepted only if it starts above every epoch applied from that node, in any incarnation.
