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

## Cost without the new keys

The target was at most 3% more CPU, and `simulate scenarios/demo.toml` misses it: cachegrind counts 28.34 billion instructions against 26.92 at 28c99c20, or 5.3% more. Five alternating pairs on a busy machine
took 3% to 17% more user time. Peak memory fell from 97 to 95 MB. The nodes of a run on real processes were not measured apart.

About 3.3 points are in the checker and the bounds. The largest part is the antenna pattern, whose logarithms were constants while every terminal had one diameter; computing them once per type is the next step.
About 1.8 points are in geometry that the nodes share with the checker, half of it in `get_covering_beams`.

## Failures

- Terminal hosts on real processes read an excerpt of the scenario that lacked the types, and refused to start. The simulator shares one scenario, so no search showed it.
- The registry cleared a whole `TerminalCreation` before logging it, which dropped the type. The end-to-end test found it.
- The independent checker's planted runs lacked the new column `beam_count`, which broke their tests for 15 minutes.

## Admissions

Minimums of 5 Mbit/s in one tile under two shells of 300 satellites, from `skylease capacity --optimum --horizon-h 2`:

| Payloads of the two shells | Admitted | Optimum |
|---|---|---|
| Default | 356 | 413 |
| 1 by 16, 250 MHz, 14.5 dB; terminals with 3 dB | 722 | 827 |
| 8 by 8, 500 MHz, 28 dB; terminals with -6 dB | 741 | 940 |
| One of each of these two; default terminals | 627 | 717 |
| 10 MHz, and the 8 by 8 | 320 | 402 |

Over a radius of 200 km, the last row admits 1,319 against an optimum of 1,182. Wrong guess: that the forecast misses the tight instants of a mixed sky. The wide shell alone shows the same, 1,199 against 1,029.
That optimum keeps the population's distribution, while admission control refuses the crowded tiles first; the optimum of any distribution is 2,335.

## Search

| Class | First seed | Runs | Failed |
|---|---|---|---|
| `payloads`, first generator | 1 and 1000 | 560 | 6 |
| `payloads` | 100000 | 1,000 | 9 |
| `payloads-single` | 200000 | 40 | 0 |
| `payloads-uplink` | 300000 | 240 | 2 |

Every failing seed has gateway limits, as about half of all seeds do, so the rate equals that of the class `backhaul`. The first generator kept that class's lowest limit of 2 Mbit/s, which is 10 units at 376 MHz,
and one seed could not give 214 users a turn within a second. The lowest limit is now 50 units of the widest bandwidth, as `backhaul` intends.

Three of the nine are stored in `known_failures/`. Three changes were tried on replays of the nine, of which eight still failed on the later code. None was kept:

| Change | Still failing |
|---|---|
| A new floor always needs all ten epochs leased | 7 |
| A link keeps its units as a floor if the next map's budget carries them | 7 |
| No copy starts while a floor waits for its rate | 8 |

So few replays cannot tell that from chance. What stands in the way: a node cannot tell a lease for floors from one for shares before the last two epochs, and any share or copy can carry a minimum by chance.

## The resulting design

### What a mix costs

| Mix | Effect |
|---|---|
| Terminal types | All terminals share one planned SINR. It assumes the highest gain, and in each direction the type that receives most interference. Each other type subtracts its difference in gain, like shadowing |
| Powers | The allowance for far side lobes follows the strongest payload, and at least the default one |
| Bandwidths | Admission control charges a minimum for whole units at the bandwidth where they waste most. The minimum must fit `max_links` beams of the narrowest |

### Shipped constellations

Each file has a Walker shell, and one line that replaces it by an element file. Masks, powers, terminals, users and gateway sites are assumptions.

| Scenario | Published | Payload | Gbit/s per satellite |
|---|---|---|---|
| `oneweb` | [588 satellites and 42 gateways; 16 strips of 250 MHz and about 450 Mbit/s](http://www.kusat.com/OneWeb/Resources/), so 7.2 Gbit/s | 1 by 16, 250 MHz, bent pipe | 7.4 |
| `starlink` | [About 96 Gbit/s per V2 Mini](https://technrok.com/starlinks-path-to-terabit-satellites-engineering-leaps-from-v2-to-v3), second-hand | 6 by 8, 720 MHz | 91.8 |
| `iridium` | [66 satellites at 780 km with 48 beams, in a band of 10.5 MHz](https://manualshive.com/ru/manual/nal-research-corporation/9602-lp/3061484?page=50) | 6 by 8, 1.3 MHz | 0.115 |

Starlink's beam count is unconfirmed, and its bandwidth and power are fitted to the published capacity. Iridium has no capacity to compare with.
The [uplink](../docs/network-model.md#uplink) bandwidths of the first two are fitted to 2.4 and 6.7 Gbit/s per satellite.

On real processes with their faults (`skylease run`, 2 cores, one run each), all three keep every promise:

| Scenario | Users | Minimum-rate availability | Share of the traffic bound | Cores |
|---|---|---|---|---|
| `oneweb` | 24,000 | 99.995% | 83.6% | 0.6 |
| `starlink` | 30,000 | 100% | 93.7% | 0.9 |
| `iridium` | 3,500 | 100% | 89.9% | 0.2 |
