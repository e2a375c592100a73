# Missing evidence is neither served time nor zero

## Problem

Every figure came from the terminal hosts, so a lost machine took its users out of numerator and denominator at once. `status` went from "102 of 102" to
"101 of 101 minimums served" while a ship had no service. After the replacement, `export outages` was empty and `check` passed. The HTTP server
asked only its own nodes, so its dashboard stayed green while `status` said "NOT serving".

## Counts

| Option | Result |
|---|---|
| Remember each host's last counts in the launcher | Rejected: lost with a restart, and different on each machine |
| Scan the ledger at each query | Rejected: up to 1.3 million entries on the Raft thread |
| Two counters in `Ledger::store_entry` | Chosen. Followers have them too, which gives a lower bound without a leader |

The counters omit entries in transfer. Counting them would show a user twice, and so as unknown. The maximum with the hosts' sum covers that interval.

`admitted` now rises at the commit, before the terminal has its answer. One test waited for that count and then killed all satellites, so some terminals never got
their answer. A client that means "the terminals know" must also wait for `unknown` = 0.

`serving` does not depend on silent terminal hosts. `up` waits for it, so machines could no longer start one after another.

## One verdict for `status`, `/v1/status` and the metrics

The API passes its samples of all machines to the functions of `status`. That verdict needs only one access node that serves a link, so the API remembers
one, and asks all access nodes only when that one no longer does. A query to another machine can be repeated, so only reads are forwarded.
Node metrics and counters stay local, because Prometheus sums them over the launchers.

The first version still showed "100.000% · 7 s incomplete" for 11 s of which 7 were a total outage; a screenshot revealed it. The figure is now a lower bound.

## History

A gap prevents a pass if its machine has terminal hosts. Three things were easy to miss:

- A replaced directory has no gap of its own. It is recognised by a segment 1 that starts after time 0. A machine that joins for controllers looks the same,
  so a replaced machine with only controllers and gateways is named, but prevents no pass. The terminals' evidence is complete there.
- The windows end with the last terminal host, so the stop of the only machine with terminals left no gap. The end is now that of any machine's history.
- Machines delete old segments at different times. Those gaps are named and prevent no pass; otherwise no cluster with two terminal machines would pass after a day.

The users of a gap are read from the host files on both of its sides. A minimum that was admitted and released inside the gap is in neither. One that was
admitted inside it counts from the gap's start: its admission epoch cannot bound it, because a move or a higher minimum raises that.
