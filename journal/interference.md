# Interference

The brief names jamming as a failure, but beams shared no spectrum, so no run could show it.

## Planning

Planners, terminals, the forecast and the bounds all read one geometric function, the planned SINR. Other satellites enter it once per
tile and interval of 64 epochs. Every process therefore gets the same value, an event cannot flicker, and no event falls between the
two ends of a prediction. The price is about 6 s more per event.

| Share of satellites avoided, and fewest usable | 1,200 at latitude 0 | at 48 | 12,000 at 0 | at 58 |
|---|---|---|---|---|
| Without interference | 11 | 25 | 118 | 282 |
| Avoid whenever others could cost over 0.5 dB (commit 4371329) | 7.5%, 5 | 4.1%, 19 | 19%, 71 | 74%, 40 |
| **Lower the modulation up to 3 dB, avoid beyond** | 4.8%, 7 | 1.2%, 22 | 5.0%, 101 | 21%, 194 |

The satellite's own beams and the allowance cost 7% of the mean rate per unit. Colours separate in-line satellites less than expected:
the roll-off is so gentle that near the nadir some beam of every colour is within 15 dB.

The shipped shell, 1200/40/1, is nearly the worst case at the equator, because opposite planes cross there together. One tile admits
5,491 minimums instead of 11,178. With phasing 13, even the first option avoids nothing there. The scenarios keep their shell.

The terminal pattern agrees with a public implementation of ITU-R S.1428-1 (APERR_020V01). Its peak agrees with the 39.7 dBi that
several public sources quote for the VSAT of 3GPP TR 38.821. Neither standard itself was available. The satellite's roll-off, its
30 dB limit and the 25 dB between polarisations are assumptions.

## Checking

A grant works only if both the planned and the true SINR support it. Judging by the true SINR alone would credit grants that terminals
regard as failed. Spare capacity and usable nodes follow the planned SINR: capacity that exists only while another region's beam is
idle cannot be promised. Avoidance is a shared definition, like the mask; a test holds the planned SINR between the checker's own
full-load SINR and 0.7 dB below it in the median.

## Cost

One simulation each, with `frequency_plan = "orthogonal"` and with the default. No grant was interfered.

| | Gbit/s | Link changes per user-minute | Core-seconds to simulate and check | To check |
|---|---|---|---|---|
| `zanthe`, first 66 s | 415.6, 408.3 | 0.31, 0.52 | 427, 523 | 88, 135 |
| `fleet` | 60.9, 55.6 | 1.02, 1.11 | 28, 33 | 5.5, 8.9 |
| `cruise` | 48.2, 44.7 | 1.67, 2.01 | 17, 19 | 1.2, 2.0 |
| 100,000 users within 1,000 km at latitude 41 under 12,000 satellites, 40 s | 22.9, 22.7 | 0.04, 0.44 | 27, 62 | 11, 28 |

`gso_avoidance_deg = 18` takes `fleet` to 45.1 Gbit/s and 1.90 link changes.

The planner sees an event only 3.5 to 12.8 s ahead, so it can choose a satellite that it must soon leave. A longer look-ahead was not built.

## Failures

- Searching every interval of the orbit for the forecast made a small fault-search seed 48% slower. The search now skips ahead by the
  smallest separation.
- 0.015 dB of allowance per 1,000 satellites was 0.03 dB too little under 12,000.
- The changed timing exposed leaders that hand over to each other indefinitely while gateways are congested. It occurred in 2 of 8
  variants under either plan.

## Idle users

The first real runs of `zanthe-faults` had about 480,000 users late at a setting, against 450 without interference. An idle user's next
review follows the estimated setting of its standbys, which knows no avoidance. The planner now scans all users once per interval, in 17
slices. With 40,000 simulated users, late users fell from 6,289 to 0.
