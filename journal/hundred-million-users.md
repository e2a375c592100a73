# One region of 100 million users

## Problem

No machine runs 42,000 satellites and 100 million users. `measure_locality.py` adds only satellites that its town never sees.
`measure_region.py` instead starts the nodes of 200,000 users with the files of the whole network. Its leaders keep fencing
satellites and probing gateways that do not run, which overstates their cost. Its access nodes serve no other region.
[large-runs.md](large-runs.md#42000-satellites-and-100-million-users) has the figures. All are single runs on a loaded machine.

| Finding | Options | Choice |
|---|---|---|
| Each new session sorted 2,000 gateways: 73% of the controllers' samples. One region had no lasting leader, and the other missed 22 epochs in 16 s | A limit on the gateways of a session would change retries. [The earlier estimate](locality.md) was that a short ranking is not worth its state | A session ranks 8, and more on demand. Controllers fell from 1.11 to 0.32 cores, together with the next row |
| The backoff factor was 28, so idle sessions were renewed after 27 s. All 600 expired together after 15 s | A limit on renewals alone would leave Hellos and gateway searches seconds apart | The factor ends at 8, its value in `zanthe-10x`. No session expired after that. Whether 8 suffices for the whole network is untested |
| An access node kept the endpoints of all 63,500 nodes | | Only those of its peers: 2.3 to 1.9 MiB each, or 22 GiB in all |
| A host scanned the sessions of all satellites that it had ever used, several times per epoch | Erasing them would forget the last applied epoch | A list of the active ones |
| Gateways, followers and hosts hold every orbit and key: about 10 MiB each, 65 GiB in all | A shared mapping needs a network without pointers | Not built |

## With interference

Those runs preceded the interference model. With its first version, `city` had eleven leaders and admitted 181,583 users, and `rural`
admitted none. `compute_penalties` had 40 and 63% of the controllers' samples. `add_avoidance_periods`, which compares all pairs of
satellites in view, had another 21% in `city`. Both run without a time slice. Penalties for only the satellites that the planner
samples would bound the first; that was not built.

Measured alone, with one shell of 42,000 satellites, a tile's view takes 5 to 6 ms, and the constructor of a planner with 129 tiles 1.07 s. The election timeout is 290 ms.
The leader's thread also computes views in the sweep of each epoch and for each new tile, so bounding the constructor would not suffice. `add_avoidance_periods` runs on the forecast's thread.
The bug is open. Its expected failure is `test_region_among_42000_satellites_admits_its_users` in `known_issues/test_full_size_issues.py`.
