# History writes on a stalled or full disk

## Problem

In one run of `zanthe-faults.toml`, all terminal hosts stalled for 6.5 s. Every node wrote its history and its log in its
event loop, so a blocked write was a possible cause. That run's cause remains unknown, but the mechanism is real.
`demo.toml` ran with its output on an ext4 image, which `fsfreeze` stopped for 5 s. Both versions ran at once, once each,
on a busy machine.

| Writes | `unserved_minimum` | Availability | Longest generator lag |
|---|---|---|---|
| In the event loop | 1,560, which is every minimum | 89.8% | 5,276 ms |
| On a second thread | 0 | 99.985% | 48 ms |

A write error was an exception, so a full disk would also have ended every node on the machine, and the launcher of `up`.

## Options

An access node wrote each `plans` row before the reply that it describes, so that a kill could not hide an accepted term.

| Option | Verdict |
|---|---|
| A pipe or shared memory that the launcher drains | Not built. Rows would survive a kill, but a node can run without a launcher, and pipe memory is limited per user |
| io_uring | Not built. Container runtimes often forbid it |
| A thread, and every reply waits for its row | Not built. It adds two context switches to most wake-ups of an access node |
| A thread, and only a reply with a new term or a rejection waits, for at most 2 ms (chosen) | The checker's `stale_term` count needs no other row |

With `up` on a 60 MiB tmpfs that was filled for 12 s, all minimums were served at the end of that time, although the gateways
had restarted and a leader had died. `check` then passed one window before the gap and one after it.

## The resulting design

### Slow and full disks

A node writes its history and its log on a second thread, so a stalled disk delays it only once 64 MiB are waiting. After a
write error it discards the rest of that record file and keeps serving. `run` then ends with that error; `up` continues
with the next segment.

A killed access node can lose its last second of `plans` rows, if they only accepted a region's highest term again. Any
other reply waits up to 2 ms for its row to reach the kernel.

### Checkpoints

A segment that a crash or a write error left incomplete is read up to 1 s before its oldest *checkpoint*. Every second, the launcher stores the segment's summary
in `checkpoint/`, and each terminal host its open links and grants in `history/*.checkpoint`. A host waits longer if those exceed 20 KiB: 1 s for each 20 KiB.
Checkpoints are not synced. If one is missing, or any file of the segment is damaged, as after a power loss, the whole segment is left out.

At a rotation, a terminal host writes a closing marker and its open links and grants. Its next file
starts with each user's admission state and demand, and an opening marker. A reader that joins the
two files drops those rows. A checkpoint file has the same format. Its first block states, as text, a time and the size of the record file
at that time. Its other blocks would have closed that file.

A checksum mismatch or an unknown version gives exit status 2. So does a missing or incomplete file of a terminal host of a passed machine or a `run`,
in `export` for each table that needs those files.
That of any other node is read as far as it goes, since the node may have been killed.

### Segments and windows

`up` records into `segments/NUMBER/`, each with its own `scenario.bin`, `run.json` and `history/`. When a segment is completed, the closed record files of up to 32 KiB,
except those of terminal hosts, move into `history/packed.records`, a CBOR map from their names to their bytes. A window has up to 512 MiB, is counted back from the
latest segment, and also ends when a terminal host stops or restarts. After a gap, `export` restates each user's admission, demand and position, and a link or grant has a row on each side.

The nodes of a machine without history count as killed, except an access node while a terminal holds a link to it. A last stop counts as a gap only if another machine ran over 2 s longer.
A machine whose launcher and nodes are all stopped by SIGSTOP gets a `pause` fault for each node. A node that stops alone counts as hung, which excuses nothing.
If a machine's directory is not passed, every window is invalid, and one row of `outages` with an empty `user` stands for its users.

At the start of a window, `check` does not judge a changed link limit for 0.5 s, an admission epoch outside the window unless it lies over 5 s after its answer, or lower terms that an earlier
request can have had. If the previous window is not checked, it does not ask whether the user of an earlier grant had a request. An outage in the first epoch has the cause `first_grant`.
