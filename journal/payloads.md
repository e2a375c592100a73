# Payloads and terminal types

Every satellite had 16 beams of 144 MHz at one power, and every user one antenna. `beams_per_satellite` sized about 50 arrays, loops and keys, and about 150 calls turned a CQI into a rate
without knowing the access node. The goal was any mix in one network, with no cost for a network that has none.

## Bandwidth

| Option | Verdict |
|---|---|
| A 16-bit CQI that includes the bandwidth | No call changes, but floors, leases, records and the wire grow, and each `cqi <= 15` or `cqi - 1` can fail silently |
| A class in the CQI's high four bits | No growth, but only 16 fixed widths, or a global table that differs between simulations |
| A two-byte `Bandwidth` argument | Chosen. It fits the padding of grants, candidates and options, and is never sent or recorded. Integer arithmetic gives the former 15 rates exactly |

Admission control keeps loads in units of the default bandwidth, and a satellite's `Route` scales its beams. So only networks with another bandwidth take the slower path for routes.
Scaling alone would admit too much: at 800 MHz one unit carries up to 418 kbit/s, and a minimum of 20 kbit/s takes all of it. The tables therefore round at each bandwidth, and take the highest charge.

## Terminal gain

A gain multiplies signal and interference alike. Subtracting a loss from a planned SINR is safe, and adding a gain is not.

| Option | Verdict |
|---|---|
| Signal and interference apart in each view | Exact, but doubles the planner's hottest table and changes each comparison in it |
| Plan for the default terminal, and cap a higher gain by the worst interference | 10 dB would count as about 2 dB (calculated) |
| Plan for the highest gain; other types have a lasting loss | Chosen. Reports, ledgers and planners are unchanged, and losses stay positive. Weaker types are planned for too much interference |

Neighbours count with the envelope of gain times pattern over all types. A small antenna with a matching lower gain has the default's side lobes, so it costs the others only its wider main lobe.
The checker uses each user's own gain and pattern. The forecast's 48 SNR bins end at 19 dB, so they shift by the network's highest power and gain. More bins would have cost every network.

These values are fixed at the first start, because a change would invalidate the charges of admitted users. `apply` refuses it.

## Grids

Edges are computed once per shape, and all code loops over one `BeamGrid`. The first version changed the demo's grants from 13.5 s on. Wrong guesses: the hash of the signal cache, and the order of sums.
The cause was that the old constant 0.34068 had been truncated from 0.340689. The default grid keeps it, and the reports of `demo` and `tests/independent/backhaul.toml` are then identical to the byte.

Two assumptions failed for narrow beams: that no beam is crossed within 6.4 s, and that its power peaks at an end of that interval. Penalties now sample a quarter of a beam apart, and the checker's tolerance follows the width.
A third held: in nine shapes, the lower end of a pass bounds its SINR to 0.03 dB.

Eight colours limit dense grids. With 6 by 8 beams of 720 MHz, a satellite carries 65.1, 77.9, 86.6 and 91.8 Gbit/s at 18.8, 22, 25 and 28 dB. Channels of 240 MHz could carry at most 60 Gbit/s on 48 beams,
so the published 96 Gbit/s of a Starlink V2 Mini needs several per beam.

## Failures

- Terminal hosts on real processes read an excerpt of the scenario that lacked the types, and refused to start. The simulator shares one scenario, so no search showed it.
- The registry cleared a whole `TerminalCreation` before logging it, which dropped the type. The end-to-end test found it.
