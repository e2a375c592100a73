# A cut leader in a shortage

## Problem

In `two_failovers_in_a_shortage`, a satellite and the leader die in rain, and the successor is then cut from the satellite that has
the spare units. In one traced run the cut was at 3.27 s, the handover began at 4.11 s, and the next leader's first grants started at
4.6 s. A minimum that had lost the one round of plans before the cut waited 2.4 s.

## Options

Cells are the values of `run.seed` with such a wait.

| Option | Over 1.8 s | Over 2 s |
|---|---|---|
| None | | 5 of 400 |
| Earlier `Hello`s, and so an earlier handover | | 6 of 400 |
| Mirror through a follower where one of the region's own minimums is short | 3 of 400 | 2 of 400 |
| Mirror all messages, always | 0 of 800 | 0 of 800 |
| Mirror where any region is short, unless either end is late (chosen) | 0 of 800 | 0 of 800 |

A detour that starts only after the cut is detected was not built: the timeout and one long round trip would take most of the
time of a handover. Mirroring always would double the relay traffic of a network without shortages.

## Cost

In a shortage, plans, acknowledgements and uplinks of the affected nodes travel twice. A message within a few bytes of the
datagram limit is not mirrored. A cut leader stays in office, with slower plans for that node, until the shortage ends.
