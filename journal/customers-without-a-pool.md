# Customers without a pool

**Problem.** The API could create terminals only from a population with a fixed `count` and `area`. Every node maps a user to
its terminal host by arithmetic, and a host allocated all of its terminals at its start.

| Option | Verdict |
|---|---|
| A large implicit pool | Memory and scans for unused identifiers, and it changes the regions of stored clusters. Not built |
| Start hosts on demand | Every machine must agree on each new host before a request can be answered. Not built |
| Hosts that start empty, with 1,000,000 identifiers each and tables that grow | Chosen. The mapping stays arithmetic, and regions do not change. More hosts need `down` and `up` |

**Names.** A hash of the name cannot choose the host, because names and the host count change. The server locks the names of a
request and asks each local host. Names are therefore unique per machine only.

**Events.** A queue per stream can overflow during a batch of 100,000. A host instead stores one change number per terminal,
and a stream scans for higher ones. It skips intermediate states, and shares its code with the listing.

**Reused identifiers.** A ledger knows only terminals that have requested admission. Committing each creation would need coverage
and a quorum, so the server syncs the highest issued identifier to its own file. That covers the loss of both copies of a host's
log, but not that of the whole state directory. The first version kept the file in `cluster/`, where its writer shared a temporary
file with that of `state.bin`: 250 of 100,000 creations failed. It now has its own directory.

**Moves.** In a simulation, 50,000 customers in 199 towns, 10,000 with minimums, moved to other towns across the globe in one
epoch. All promises held; minimums were restored within 400 ms. Satellites that the old region has not fenced refuse claims, so such
a move needs that region's leader. Six seeds of 20 customers with all first leaders killed 50 ms before a move passed too.
One real run moved 100,000 at once while other work raised the load average of the 32 cores to 339. The cluster got 3 to 4
cores, and broke the restore and admission promises for tens of seconds. A second run, at a load average of 50 to 99, used 5 cores
and failed too: minimums were restored after a median of 19 s, and there were 17,786 `leaked_lease` violations. No unit was granted
twice. The cause was a [lack of backpressure](backpressure-on-terminal-changes.md).

**Speed.** Six runs of `benchmarks/admit_customers.py` took 5.6, 7.3, 7.3, 9.6, 23.7 and 43.5 s on 32 cores that other work had loaded to an
average of 50 to 108. The target is 10 s.
