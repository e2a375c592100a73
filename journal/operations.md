# Operating a cluster that keeps running

`run` has a known end, one history file per process, and terminal hosts that never restart. A cluster
that lasts a month has none of these. Real-time figures below are single runs on a shared machine with
a load average of 40 to 160, so they are not a controlled comparison.

## Procedures run in the client

The launcher executes only short steps: describe, drain, restart, end faults, reload. `restart` and
`recover` compose them in the command's process, so `status` works during a long restart and Ctrl-C
leaves at most some nodes draining. A drain is a fault action. It thereby survives the node's restart,
appears in the `faults` table, and runs in the simulator, where "no gap" is asserted with restores and
protection copies switched off.

## History in segments

The checker indexed arrays by epoch from 0; a month has 26 million epochs. It now takes a window.
Checking each segment alone would have cut deadlines at every rotation, and every live `explain` causes
one. Instead a terminal host brackets the rotation with marked closing and opening rows, and the reader
drops the inner ones when it joins files.

| Rotation, 1,630 nodes | Result |
|---|---|
| Each node creates its next file | Nodes queued up to 0.79 s on the directory. One rotation cost 88,666 minimum-rate user-epochs, and the run had 54,330 map timeouts |
| The launcher creates the files; a fifth of the nodes switch per epoch | Three rotations, no missed map and no timeout |

A terminal host still blocks while it writes its open links: median 69 ms, at most 139 ms, for 50,000
users. Not reviewing the links first then cut a 40,500-user host from a median of 27 ms to 21 ms. Moving
the encoding to a thread was not tried.

## Rolling restart

Draining one busy access node at a time took 54 to 81 s on the demo, where few are busy. At full size
hundreds are. Batches with disjoint footprints restarted 1,005 of 1,200 satellites in 65 s. In that run,
after a restart of all 50 controllers in 6.5 s, no link timed out and availability was 99.99963%: 179
user-epochs lost to fades, 69 at tunnel exits, and 100 at the window's start.

Two drains went wrong on the way:

- A node without leases sends no heartbeat, so its leader could miss the drain, and on the demo a node
  was killed while a terminal still held a standby on it. The node now reports the change at once, and
  the client confirms an empty node 400 ms later.
- A satellite kept two links until the timeout. Both users had lost their signal before a leader change,
  and the planner leaves a moving user alone until it reports. It now waits 3 s.

## Terminal restarts

Asking again for 2 million admissions would cost a commit each and hide a lost ledger, so a stopped host
restores its users as admitted. Syncing before every request was rejected for its latency: the host
saves every 2 s and, after a crash, jumps its sequence numbers.

The crash test found that a restarted host joined a map session less than 3 s old, whose first segments
its predecessor had acknowledged, and then waited for them for ever.

## Recovery

Copying the best log to the other disks works on one machine only. Making exactly a majority vote,
including the member with the best log, needs no copy: a candidate needs all of those votes. The term
cannot be read back from access nodes, since one may be cut off, so it is taken from the clock: an
election adds at most 10 and takes longer than 10 microseconds.

Raft does not detect a member that returns with a log from before the recovery. `recover` sets local
disks aside; on a machine that was down, the operator must.

## Applying orbits

The first plan was a lead of 10 s. Coverage keyframes reach 12.8 s ahead, so the lead is 18 s with time
to reload, and a view that spans an update evaluates each epoch instead of a parabola.

## Memory

Hash tables and heaps kept the size of the largest city that a satellite had passed. Tables now shrink,
and access nodes trim their heaps. Anonymous memory with 40,500 users and 49 access nodes, in MiB:

| | Before: 2, 10, 18 min | After: 2, 10, 18, 24 min |
|---|---|---|
| Access nodes | 47.7, 52.5, 57.0 | 46.9, 48.9, 50.0, 50.1 |
| Terminal host | 39.5, 45.3, 47.0 | 42.8, 46.8, 48.8, 48.8 |
| Controllers | 32.0 throughout | 33.6 throughout |
| Launcher | 2.3 throughout | 2.3 throughout |

History stayed within 1 MiB of its 64 MiB limit or below it. In the simulator, all nodes of a 4,500-user
network used 15.6 MiB after 2 hours and 16.6 MiB after 10.7 hours, rising in three steps. The source of
those steps was not found, and nothing has run for a month.

## The resulting design

### Failing disks

`up` waits while the disk is full, and can be repeated after a crash of the first start. A node that exits is restarted after 1 s, doubling up to 60 s, and makes its window invalid.
A replica whose own disk hangs delays only its own restart: `down` kills it after 15 s, and `up` continues without it after 10 s. A log that cannot be read counts as lost, and is kept as
`NAME.replaced-unreadable-N`. A node's text log over 512 KiB is emptied, and its last part kept as `.log.1`. Retention keeps the current and the last complete segment.

An edited scenario file only causes a warning at the first `up` of a directory from an earlier version, because the new program can read the same files differently, and on a machine that reaches no other one, because it can have missed an `apply`.

### Steps of a restart

| Node | Drained when | `restart` continues when |
|---|---|---|
| Controller, registry replica | Another replica leads, and a majority votes without it. `drain` does not count other drained replicas | It has caught up and votes |
| API agent | At once | It answers. Its machine's terminal routes get 503 meanwhile |
| Customer host, selected by `host:` | A [standby](../docs/machines.md#takeover) serves it | It is not restarted |
| Gateway | No access node with links uses it | Its clock is synchronized |
| Satellite, cell | It has no links | Its start-up silence is over |

`restart` drains, kills, starts and undrains nodes in that order of roles: one replica per group
at a time, the leader last; one gateway at a time; and up to `--parallel` (64) access nodes with links
whose footprints do not overlap. A selected node that is down or hung is started without a drain, and one that retires meanwhile is skipped. `replace` is the same for
replicas, with an empty disk. If the command is interrupted, `status` shows what is still draining.

Both refuse to stop a replica that answers unless a majority of its group votes without it. A replica whose disk fails, or has stalled for 2 s, does not count. `replace` also
refuses unless a majority runs with an intact log. It renames the old log to `raft.log.replaced-EPOCH`, and deletes that only once the
replica votes again. A replica whose disk does not respond until the timeout keeps its log.

### Steps of a forced recovery

`recover` makes a majority of the replicas voting, those with the newest logs among those that can write, and refuses if the group has a leader. It moves the log of an absent local replica to
`data/controller-N.before-epoch-E`. A replica that returns with its old disk discards its log if that contradicts the recovered one. The term jumps to the number of microseconds since time 0,
above any that an access node has seen.
