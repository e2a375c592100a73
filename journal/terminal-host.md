# Terminal host: 50,000 terminals in a tenth of a core

## Problem

The full network has 40 hosts of 50,000 terminals. Each terminal must lose a link in the exact epoch
in which the true channel does, or the history credits service that did not exist. The budget of a
host is 0.1 core and 60 MB. A grant map arrives 20 to 40 ms before its epoch, so one long call makes
it late.

## Measurement

A throw-away driver ran one host of `scenarios/zanthe.toml` for 60 s of virtual time. It admitted
every request at once, kept two links per user and granted units on each demand change: about 3,000
grant rows per second. It then stopped all maps, which dropped 100,000 links at once. The figures are
thread CPU time inside the host's handlers, without sockets, authentication or history files, on a
shared 32-core machine with a load average of 13 to 20. A real leader changes more grants, so they
are lower bounds.

## When to evaluate a terminal

Host 10 (towns), seconds 20 to 60, three alternating runs:

| Option | Reviews/s | Cores |
|---|---|---|
| Every terminal in every epoch | 506,000 | 0.69, 0.81, 1.01 |
| A deadline per terminal (chosen) | 11,600 | 0.031, 0.034, 0.046 |

A review tests each link 128, 32 or 8 epochs ahead and sleeps for the longest interval that passes.
The tested epochs are multiples of the interval, so all terminals share a few positions of each
satellite. A vehicle sleeps for the time that it needs to reach the nearest edge of a fade or cell,
or until 2 s before it changes tile. `tests/terminal_host` compares the result with a brute-force
evaluation of every epoch.

The first plan was to raise events per tile from the coverage cache. It was not built: it needs a
list of users per tile that vehicles keep changing, and a tile event does not say when one user's
shadowing takes it below a CQI threshold. The cache now only lists candidates for an uplink node.

One run of each host:

| Host, by its first population | Cores, 0-20 s | Cores, 20-60 s | Uplink datagrams/s | Longest call, ms | The same while all links drop | Heap, MB |
|---|---|---|---|---|---|---|
| 0, towns | 0.045 | 0.032 | 202 | 2.0 | 5.1 | 44 |
| 31, villages | 0.068 | 0.064 | 641 | 4.0 | 6.3 | 42 |
| 32, ships | 0.055 | 0.049 | 563 | 4.9 | 7.1 | 36 |
| 33, trains | 0.034 | 0.033 | 186 | 3.4 | 3.9 | 39 |
| 39, one city | 0.033 | 0.023 | 71 | 1.9 | 5.3 | 43 |

Each sent about 3,000 reports per second. The city fills its datagrams with 42 rows; scattered users
reach only 5, because a datagram has one access node and one region.

## Decisions made by reasoning

- **Renewals are stored per access node.** A grant ends at `max(version, last complete map) +
  renewal_epochs`. Links are visited only after a late or missing map, to write their lapses.
- **A dropped link keeps its slot until the epoch ends.** Ending it on the map's arrival would cost a
  user with `max_links = 1` part of an epoch at each handover.
- **Only new units evict a link with units.** Otherwise the old and new link of a handover evict each
  other whenever either grant changes.
- **A receipt of an older term is ignored.** A deposed leader can acknowledge a report that its
  successor never sees.
- **A stalled host waits 10 ms before it treats a map as missing.** Its timer can run before it reads
  the maps in its socket buffer, which would drop every link.

## When to drop a link

The first version dropped a node's links 240 ms after its last complete map. That also dropped them
when one map and its retransmission were lost, although the next map showed that the node ran. The
host now waits one more epoch in that case. Links ended by `map_timeout` in `simulate
scenarios/demo.toml` with 1% radio loss, relay loss and duplication (its satellite kill accounts for
about 600):

| Seed | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Fixed timeout | 10,324 | 9,377 | 16,945 | 5,545 | 10,896 | 1,312 |
| One more epoch (chosen) | 713 | 7,451 | 1,109 | 5,154 | 7,380 | 1,188 |

The counts vary widely because two lost maps in a row end all of a node's links on that host.

## `restore_leases`

With the switch, a terminal asks its standby for units 14 ms after the first missing map was due.
Without it, its first action is a report 140 ms after that time. In `simulate scenarios/demo.toml`,
all without violations:

| Measure | Off | On |
|---|---|---|
| Longest unplanned restore of a minimum, seeds 1 to 3 | 380 ms | 180 ms |
| The same for best effort | 380 ms | 280 ms |
| Minimum-rate availability, seeds 1 to 3 | 99.901%, 99.905%, 99.906% | 99.950%, 99.952%, 99.953% |
| The same with all controllers also paused from 48 to 58 s, seed 1 | 99.441% | 99.950% |

With the switch, host 10 used 0.037 core in steady state, and 0.43 against 0.27 in the second in which
all links dropped (one run each).

It was off so that the baseline measured recovery through the leader alone.
[restores-and-protection.md](restores-and-protection.md) has the later timing and the choice of the default.

## The resulting design

### Reports

An admitted terminal sends its whole state when any of it changes, through any access node that covers it, until it has a
receipt. The leader keeps the report with the highest `batch_id`. A new leader assumes that terminals are idle, stationary and in
clear sky, so only the others report when the term rises.

### Links

A terminal sends and receives only through an access node that covers it with CQI 1 or more. A link without signal ends
at the start of that epoch. If the node still offers it when the signal returns, the terminal adopts it from the next map.

A terminal holds at most `max_links` links. It keeps, in this order: floors, units from its region, units from its previous
region, copies, failing units, standbys. A link with units ends with the current epoch, and its replacement starts then.

### Uplinks

A host sends routine reports once per epoch, and a lost link or a higher loss at once. Reports of minimums leave first, then
requests that have a running deadline, reports of active users, first requests, and reports of idle users. If no uplink works, the host probes all nodes in view at once, because each would otherwise cost a timeout.

### Limits of a terminal host

- The terminals of a host share what it learns about terms and failed nodes, and one map stream per
  access node. A lost datagram affects all terminals in it.
- The clock of a host inside the cluster must be true time. Access nodes adopt it if all other clocks have restarted.
