# One authority for minimums

## Problem

Each region forecast its own minimums, behind a lock per border that opened after 1 s without a reply. A cell on a border admitted 58 to 60 minimums where 53 fit, when a leader
failed before it had published its last admissions, or when a cut hid the only common access node. Five earlier fixes had each narrowed that gap: committed foreign loads, relays through access
nodes, probes of covering nodes, reassembled grants and versioned commits. With gateway limits, each of three regions sold the whole pool, 187 of 80 Mbit/s.

## Options

| Option | Result |
|---|---|
| The [modelled design](registry-models.md#holds-amendments): a row and a hold per user and region, ordered by (term, index), with inquiries and a fence in the ledger | Correct in Spin with seven amendments. Not built: it needs a ledger field, tombstones for every user that ever had a row, and a retransmission state per user |
| Charges only in the leader's memory, read from the ledgers after each failover | Smallest. Rejected by reasoning: after a failover of the registry, a region without a quorum would block its neighbours' minimums |
| **One ordered session per region, and committed charges** | Built. See [below](#the-resulting-design) |

The session replaces most amendments. A region is the only writer of its charges, and its calls take effect in order, so a hold is just a charge that the region has not replaced yet.

| Amendment | In the built design |
|---|---|
| A hold and a row belong to (user, region) | Kept |
| Rows are ordered by (term, index) | By (term, session, call number), and only in the leader's memory. Calls name the registry's term |
| "Not admitted" is a field that an arrival keeps | Not needed: a verdict names its call, and dies with the session |
| A reply is valid only in the term of its forward; a report ends no hold of a later term | Follows from the session |
| A departure stays charged until the destination reports that version | Until it answers an inquiry. Comparing versions leaves a charge for ever if the destination has lost its log, or if the entry is the redirect of a released minimum |

One rule is new. A new leader of the registry does not know the regions' terms, so a deposed leader could state an old ledger and end its successor's holds. A region therefore confirms its leadership
after call 0 (`WEAKEN_NO_CONFIRMATION`). The rewritten `holds.pml` has 52,606 to 355,325 states in its five configurations, two of them with a move and with a region's `recover`, and each weakened variant fails. It omits ledgers of several pages, and a `recover` that undoes a transfer.

Calls need no acknowledgement of their rows: any failure ends the session, and the next one states everything. Only a verdict waits for a commit.

## Details that were wrong at first

- Increases cannot be tested in one batch. With the old loads removed, another request takes their room, and a refused increase then overdraws it. Each has its own call of the forecast.
- The registry's clock is not confirmed. The forecast's epoch comes from the regions' calls.
- A page of the ledger skips a user whose request is in flight, and the end of the ledger would then end its committed charge. Each request is preceded by that charge.
- A charge takes its location from the planner. From the ledger, it would reach the registry a commit later than a request that was sent after the move.
- A wait for a hold has no limit, unlike one for a lock was meant to have. A later request, a release or a move cancels it. That also fixed two `leaked_lease` seeds, in which an admission committed 5 to 7 s after its release.

## Best effort

It stays regional, on the published loads, which are no longer committed or relayed. A region counts its admissions near each neighbour until that confirms a publication with them,
and admits while (N - 1) times that count still fits. Sending these loads through the registry would delete the publications, but I estimated 30 MB per round on one node at 20 million users.

150 requests for a floor of 5 Mbit/s on each side of a border, at one instant, seeds 1 to 3:

| Design | One region | Two regions |
|---|---|---|
| Locks | 234 to 236 | 240 to 246 |
| Shares, as first built | 237 to 241 | 256 to 260 |
| Shares, during a lasting cut, seed 1 | 237 | 192 |

I blamed the second row on a tile's limit that outlives the neighbour's growth. Fixing that left 256. [The cause](one-forecast.md) was that published best effort lacked the correction for weak links; with it the count is 247.

The remaining 4 to 6% above one region are mostly an error of the comparison, which counted after 8 s. One region then has 233 and 238 (seeds 1 and 2), and after 45 s, when refused users have
asked again, 242 and 243. Two regions stay at 247 and 248. With the towns 3 s apart, so without any race, they admit 239 to 240 and one region 225 to 230. The test now counts after 45 s.

## Admissions

Admitted users and, of those, minimums, with locks and with holds. One simulation each, with the file's seed. The second program also has the other changes of that day, such as the forecast's threads.

| Case | Locks | Holds |
|---|---|---|
| `full-area-lossy` | 30,580; 3,580 | 30,614; 3,614 |
| `zone-flood` | 209,418; 6,682 | 217,849; 6,792 |
| `rain-satellite-pause` | 5,789; 1,442 | 5,794; 1,447 |
| `rain-cell-cut` | 3,038; 773 | 3,039; 774 |

Eight other cases admit the same counts with both.

## Late requests

A region now keeps the highest sequence number that it has redirected, in the ledger's unused value, and decides none up to it. A terminal or the registry follows a redirect under a new number.
With both rules the model needs no audit, as generated users have none: 2,041,424 states with three regions and five generations.
The model exempts admitted customers from that, but it has no `recover`: an admitted customer whose two ledgers both redirect then cycled for ever. Its second redirect starts a generation.

## The resulting design

### Without the registry

A new or higher minimum needs the quorums of both its region and the registry, and a path between their leaders. Until then it gets
[`commit_timeout`](overdue-requests.md#overdue-requests). After 1 s without an answer, a region's leader also sends through a follower of the registry, and the registry's leader answers on that path. `check` excuses the timeout only while recorded cuts leave no such path. Nothing else in a region waits: grants, failovers, transfers, tokens, reductions, releases and best effort go on.

### Sessions

Each region's leader has one *session* with the registry's leader, whose [calls](../src/protocol/charge_calls.proto) take effect in order and carry up to 1,000 rows of each kind.
Any failed call, and so any failover on either side, ends the session. A verdict counts only in the session of its request.

| Step of a new session | Reason |
|---|---|
| The registry ends the region's sessions of lower terms and numbers | A late call cannot replace a newer charge |
| The region's quorum confirms its leader, which has applied all earlier terms | A deposed leader cannot state an old ledger |
| The region states all of its minimums and the holds in use. Its other charges then end | This ends the holds of earlier leaders, and repairs any difference |

From 4 to 14 million generated users, the timeouts of sessions and of the registry's elections grow by up to 1 s, and the launcher raises the replicas' CPU priority if it may.
Requests do not wait for the last step. A new leader of the registry builds its forecast from the committed charges, on a thread of its own.

### Charges in a transfer

A user in transfer has a charge in both regions, and the forecast counts the later one. When the old region has committed `transferred`, its charge becomes a *departure*.
That stays until the destination, asked by the registry and confirmed by its quorum afterwards, has stated its own charge of the user.

### After `recover`, `restore` or an upgrade

The registry's log can then lack charges. Until a region has stated its ledger, no minimum is admitted in a tile that can share a beam or cell with that region.
The registry's metric `unread_ledgers` counts such regions, and `charged_minimum_bps` is the sum of the charges. `booked_minimum_bps` is that of the [bookings](../docs/bookings.md) that have not ended.
A region that was recovered states its ledger in its next session, like any other. It can have regained minimums whose capacity was sold again.

### Verification of holds

[holds.pml](../specs/holds.pml) is a [Spin model](../docs/testing.md) of the sessions. The [registry's search](registry-customers.md#the-search-of-the-registry) checks throughout that every admitted minimum is charged,
and after healing that the charges and the forecast equal the ledgers.
