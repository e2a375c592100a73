# Idle users stay on a satellite that keeps pausing

**Open.** An independent model tester found it on real processes. It is a regression of [mass recovery](../mass-recovery.md), which keeps the links to a late access node.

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

## Test

`tests/fault_search/known_failures/idle_users_stay_on_a_pausing_satellite.toml` is expected to fail.
