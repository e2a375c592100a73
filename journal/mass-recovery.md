# Mass recovery, and late access nodes

## Problem

A recovery cost a survey, three reviews, a share in a placement and a report. Lateness started recoveries, and recoveries caused lateness.
[Group grants](group-grants.md) served only idle users with a running link, only once, and only after several nodes had fallen silent together.

On 4 CPUs, `south-america-correlated` saturated the machine for 3 s after its pause, and for over 6 s after its kill. The profile was flat. Most late users had no grant at all, not even a void one: they waited for a review.

## The resulting design

A *mass recovery* begins when a failed node has over 512 of a host's users, or idle users exceed 512 individual recoveries plus 500 per second. It lasts 2 s. Smaller failures keep their individual recoveries.

| Rule | Where |
|---|---|
| Idle users keep their links to a silent node for 1.2 s, and for as long as its maps arrive, however late. They are not reviewed, and report nothing | `MapReceiver` |
| A user whose other grant works needs no recovery | `RecoveryQueue` |
| Any other best-effort user requests turns every 300 ms until one works. Requests precede reviews. A user with demand also claims | `TurnQueue` |
| From the second attempt, a user without a running link claims a standby together with its turns. A standby on a failed node yields its slot | `GroupClaimer` |
| A denied turn becomes a claim. A turn that a late map has voided does not | `TurnQueue` |
| A node with 4 lapses in 3 s gets no request for turns until its next punctual map | `CongestionMonitor` |
| While a quarter of a host's maps are late, it sends at most 500 best-effort claims per second | `ShareKeeper` |
| A map's advance shortens no renewal | `get_grant_horizon` |

The protocol is unchanged. The work is still proportional to the users, because each turn has a row in the history and a measured signal. Only the messages follow groups.
A turn carries 2 kbit/s, so a report's best-effort restore times can end at a turn, before the user's demand is served.

## Many nodes fail together

`south-america-correlated`, seed 2, on 4 CPUs of a shared machine. One run each, all invalid by generator lag. The machine's speed varied by a quarter between them.

| Program, each with those above | `slow_restore` | Claims | Availability, % |
|---|---|---|---|
| fcdbfdfd | 49,039 | 231,832 | 98.92 |
| Kept links, repeated turns, standbys for users without a link | 16,357 | 141,321 | 99.30 |
| Timeouts in real time, requests first, a restart when a node returns, full renewals; the fastest machine | 35 | 124,832 | 99.67 |
| All rules, and the other changes up to that hour | 54 | 125,317 | 99.32 |

The second row was slow after the pause, probably because its timeouts excluded the host's stalls, and the deadline does not.
The third row's traced users held three standbys, of which the dead ones kept their slots. The one user that was read in the last row lost both links to a plan, and had only a new standby on a cell.

## Access nodes without CPU time

A simulated town of 20,000 users. Its access nodes share 0.03 CPUs for one second, and then 0.1, which is enough for the steady load. One run each.

| Program, each with those above | Availability, % | `lost_admission` | `displaced_minimum` |
|---|---|---|---|
| 401d0870 | 54.5 | 1,068 | 12,500 |
| Turns, kept links and full renewals, with other changes of that hour | 46.8 | 2,341 | 9,105 |
| No turns or claims on a node whose maps keep being late | 47.8 | 771 | 9,695 |
| Claims paced by the host's share of late maps instead (chosen) | 97.6 | 0 | 461 |

The first three never recovered. Placement took 60 to 80% of the CPU, for about 10,000 claimed rows per second. A rule per node only sent those claims to the next node.
With 0.04 CPUs for 10 s, availability rose from 72 to 82%, and `lost_admission` fell from 533 to 0. The chosen design still misses 99.99%: plans also load the nodes, and are not paced.

## The grant horizon

[Shortened renewals](shortages.md#the-grant-horizon) took from a minimum what the advance gave it, and each change sent all floors again. The horizon now allows for the earliest map.
A restarted node is therefore silent for 565 ms instead of 415 ms. A first start follows no advanced map, and is as before.

## Detecting cuts earlier

A busy node can probe two gateways so that their replies arrive 10 ms before its beacon. It withholds the beacon without a reply, and its next map says `gateway_overdue`. That is commit 1fe56cd6, on the branch `early-cut-detection`.

| 20,000 users, beacons from 1,000 links, one run each | Without | With |
|---|---|---|
| Simulated: late users of three cuts of nodes with beacons | 418 | 0 |
| Simulated: late users of two cuts of smaller nodes | 36 | 38 |
| Simulated, no fault, a relay with 0.2% loss: claimed rows | 625 | 711 |
| Real processes with 40,000 users on 2 reserved cores, no fault: withheld beacons | | 0 of 7,334 |

**It is not merged.** Its false alarms were not measured with late or failed gateways, where each would start a mass recovery, and the fault search has not run with it. Those are the next two measurements.

## What stands in the way

- A host that hears thousands of nodes spends its time on their maps, one datagram each. No rule here helps it.
- Hosts apply maps in the order of arrival, so those of minimums do not go first.
- Nodes without beacons, and some phases of a failure, still cost over two epochs: 76 late users in five simulated kills.
