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
