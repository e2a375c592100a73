# Idle users stay on a satellite that keeps pausing

An independent model tester found it on real processes. It is a regression of [mass recovery](../mass-recovery.md), which keeps the links to a late access node.

## How it showed

A town has 8,000 idle users, and its busiest satellite runs for 20 ms between 20 pauses of 250 ms. Valid runs had 11,880 `slow_restore` with one link per user, and 19,713 with three.
Five pauses of 350 ms, 250 ms apart, and then a kill gave 1,182. 040e38b passes the last two, and a simulation of the first. Minimums lost nothing. One long pause passes, and so do 3,000 users.

## Cause

The users used to leave the node at its first timeout. Now they stay, and then:

1. After two pauses, the node's maps have their full advance. It skips no epoch any more, so the host sees no silence, although each pause is a drop. A trace of the host shows this.
2. By reading, a user with one link gets no other, because the late node occupies its slot. Turns are requested from that node as soon as one of its maps is punctual.

The missing rule is that a node that is late *alone* has failed. But one slow machine makes an eighteenth of all nodes late, and leaving those is what [mass recovery](../mass-recovery.md) ended.

## Tried

| Change | `slow_restore` in a simulation, with one link; with three |
|---|---|
| None | 12,520; 17,938 |
| Wait for a late link, and budget the recoveries after short gaps, only while many nodes are late | The same: no silence starts |
| 30736c93: a gap of over two epochs between the send times of maps starts the recoveries | 8,588; 0 |

The last was withdrawn, because it is partial, and neither the fault search nor an overload has run with it. Kept links were not undone, since without them minimums lose service under a CPU shortage.

## Fix

A gap of over two epochs between the send times of a node's maps is a drop, unless the host is congested, a quarter of its maps are late, or four nodes have paused.
After a second such pause within 1 s, the node *keeps pausing* until it has run for 1 s. It is then suspected, gets no requests for turns, and its standbys yield their slots.
Its return restarts no attempt, and its recoveries have no budget. Its links and floors are still kept, so a user without another node loses nothing.

Each return had restarted the attempts of waiting users, which therefore never reached the one that claims a new standby. With that left in, 5,056 `slow_restore` remained.

| `slow_restore` in a simulation | 074e11e7 | Fixed, four seeds each |
|---|---|---|
| 14 pauses of 250 ms: one link; three links | 8,848; 11,123 | 0 |
| The same with 40,000 users and two links | 45,165 | 0 |
| Five pauses of 350 ms and a kill | 1,242 | 0 |
| Five pauses of 300 ms, 700 ms apart | 1,892 | 0 |

The first version displaced three single-link minimums when they returned to the node. Its maps still left 150 ms early, so one replaced the waiting link's grant before the old link had freed the slot.
A terminal now keeps a durable floor until that advance is under 85 ms.

On real processes, the first case had 8,904 `slow_restore` before, and none afterwards with one link or three. Of 70 random series of pauses from 100 to 720 ms, 30 failed before, and 10 afterwards.

**Not fixed.** Those 10 have pauses of 100 to 180 ms, which leave no gap of two epochs. The CPU delays of healthy nodes leave gaps of that length too, so a lower threshold needs measurements on real processes.
`known_failures/short_pauses_keep_maps_punctual` is expected to fail.

**Cost.** One node that keeps pausing makes the idle users that keep a standby on it request turns elsewhere after each pause.

## Tests

In `tests/fault_search/regressions/`: `idle_users_stay_on_a_pausing_satellite`, `standbys_stay_on_a_pausing_satellite` and `single_link_returns_to_advanced_maps`.
