# The uplink as paired rates

## Problem

Customers buy a committed rate in each direction, but the network had no uplink. Paired grants give a link the same units of a return carrier, so
the protocol could stay as it was if floors were sized for both directions. About 120 places compared a number of units with a minimum,
in the planner, terminals, access nodes, admission control and two checkers.

## Options

| Option | Cost | Result |
|---|---|---|
| Independent uplink grants | A second table of floors, claims and ranks | Not built. The bounds below say what it could gain |
| A unit rate per user, node and CQI in every comparison | All 120 places; a second CQI in floors, tokens and history; a floor's rate would change with rain | Not built |
| The uplink as a further loss in dB | None in the planner | Rejected on paper: one shift must hold at the lowest CQI, where a floor has most blocks. For 10 Mbit/s that is 13 dB too much in clear sky |
| **A paired rate, and a cap on a floor's CQI** | One function, called in four places | Chosen |

The paired rate is `max(down, ratio * up)`, and replaces the minimum everywhere. Power, rain and antennas only lower the CQI at which a floor counts as working, which
the protocol already handles as a fade. Terminals give their floor logic a `FloorRadio`, and their shares the plain radio, so a terminal without the power for its
minimum is suspended and keeps its links. Access nodes, gateways and tokens did not change.

The price: a floor that power enlarges has a lower downlink modulation too, and a network has one ratio for all payloads.

## Memory and formats

| Layout of the terms | Bytes, from 12 |
|---|---|
| Both paired rates and all four of the contract | 32 |
| **Both paired rates, and only the two rates that do not determine them** | 24 |
| An index into a table per process | 12, with global state that never shrinks |

The planner's user stays at 192 bytes, because two epochs now take 32 bits. Uplink demand is in a side table. Rows with uplink terms have a tail behind a flag that earlier
releases reject, so no other row changed, and ledgers need no new version. Without uplink keys, the reports of `demo`, `rain-ramp` and two smaller scenarios are identical to the previous commit's.

## Wrong guesses

- **An interference allowance of 4 dB.** A test then put each sender in its worst position, and found 4.3 to 4.6 dB from the satellite's own beams. Power control feeds back: interference is
  0.74 times the allowance's power ratio, so nothing below 5.9 dB closes. 8 dB leaves 0.63 times the noise for other satellites. The default `uplink_zenith_snr_db` of 20
  gives one terminal 150 Mbit/s in 125 MHz at 45 degrees, the figure published for a OneWeb beam.
- **Two spare blocks per slot cover a split.** A property test found a split that was 0.9% short, once in 35,000 draws: one block of a weak part took a third of the power.
  Half of the power for the mean blocks, and a quarter for each other range, is a proof for three ranges. It costs 1.2 dB for small floors and 3 dB for large ones.
- **Fragmented floors are rare.** On full beams, floors had 10 and more ranges, and 2 of 40 realistic seeds left an uplink short for seconds without a notice. Terminals now compute the rate of
  more than three ranges, and treat the floor as failing. The first version counted a protection copy there, which hid a short floor in 1 of 50 seeds.
- **The checker can apply acknowledged terms at once.** It then blamed the network for floors that a terminal had given up an epoch earlier, under the stricter terms. Its excuses now use both for two epochs.
- **Waits beside spare units came from the search.** Two realistic seeds had up to 350 such violations, and a control with deeper rain and no uplink had 5, which suggested the known shortage failures.
  The checker had counted a share whose CQI was too high for the uplink as carrying a minimum, so the user's real floor looked spare. Such grants now count last, and both histories pass.

## Pairing against independent directions

[The results](#traffic-in-both-directions) are relative to programs that also ignore fairness and link limits, so the row without uplink demand is the reference. With one ratio, pairing
loses at most 1 point of the downlink. With a mix it loses 7 points in `monsoon` and 15 in `fleet`, since a unit serves one user in both directions. Independent grants could recover those, and no more.

## Searches

On 7c00c763, the seeds 1001 to 2000 of `uplink` and 1001 to 1090 of `uplink-single` had no failure. Two earlier seeds of `uplink-single` fail for one epoch, in deep rain, and neither is traced:
46 has a `displaced_minimum` by a withdrawn grant, and 50 an `overcommit` of one unit. Both are expected failures in `tests/end_to_end/known_issues/`.

`zanthe-backhaul` ran once, at a tenth of its size with seed 3: 99.989% availability in both directions, 88.9% of the bound, and one untraced `displaced_minimum` after the loss of a zone.

## What stands in the way

- The checker does not compute the uplink's SINR. That needs the position of each unit's sender in every co-channel beam, and its transmit pattern.
- Access nodes could avoid shared slots, if claims said that a floor has no power to spare.

## The resulting design

### Power of a floor

It spends the power greedily where it carries the most, and leaves other units unused. The default terminal fills 20 blocks at its downlink's modulation:
45 Mbit/s at 45 degrees. With a whole beam it sends about 120 Mbit/s, against 450 down.

A floor has the highest CQI at which its units also carry the uplink minimum within half of that power. The other half covers up to three ranges that share slots;
a terminal with more ranges computes its rate, and claims a lower CQI if that is too low.
Rain or a weak transmitter thus lowers the CQI, which adds units. If no CQI suffices, a request is refused with the [bottleneck](../docs/capacity.md#what-fits) `uplink`, and an admitted
minimum is suspended. [`get_floor_cqi`](../src/radio/uplink.hpp) decides this for the planner, terminals, admission control and the checker.

### Interference on the uplink

Power control bounds it. A terminal sends only what its modulation needs plus the allowance, and that modulation is at most the downlink's [planned](../docs/network-model.md#interference) one.
It therefore reaches any other beam at most 8 dB stronger than that beam's downlink reaches it. A unit has one sender per beam.

| Source | Bound |
|---|---|
| The satellite's other beams | 7.5 dB of the allowance, with the default payload and every sender in its worst position. A test computes it |
| Other satellites | The remaining allowance. Tiles avoid satellites that are close in the sky, which protects both directions |

### Traffic in both directions

```sh
benchmarks/compare_directions.py scenarios/{fleet,monsoon}.toml --seed 31
```

The table has the traffic as a share of [linear programs](bounds.md#bounds-in-a-report) that assign the directions independently. The mix has a third each of 4:1, 1:1 and 1:4.

| Demand, down to up | `monsoon`: down | Up | Both | `fleet`: down | Up | Both |
|---|---|---|---|---|---|---|
| 1:0 | 82.4% | | 82.4% | 90.6% | | 90.6% |
| 4:1 | 82.4% | 94.0% | 85.1% | 90.6% | 94.5% | 91.6% |
| 1:1 | 81.5% | 80.3% | 81.1% | 89.6% | 62.8% | 80.3% |
| Mix | 75.4% | 73.7% | 74.7% | 75.1% | 62.3% | 70.5% |

Pairing costs little while all users have one ratio, and 7 to 15 points of the downlink in the mix. The programs ignore power, which limits the uplink of `fleet`: its ships ask for up to 200 Mbit/s.

### Limits of paired grants

- A unit that one direction leaves idle is lost to all other users; see above.
- The checker does not compute the uplink's SINR from the granted units. The allowance is not derived for other beam grids, or for the sum over other satellites.
- Gateways and feeder links are charged the paired rate in both directions, and cannot have a lower limit for the uplink.
- With payloads of different ratios, floors on the wider return carriers are larger than they need be. A floor that power enlarges also has a lower downlink modulation.
- An access node places ranges without regard to slots. If it fragments a floor that has no power to spare, the uplink can lack its minimum for some epochs.
- Best-effort shares ignore power, so a terminal can hold units that it cannot fill on the uplink.
- In deep rain, two [seeds of the fault search](uplink.md#searches) break a promise for one epoch.
- Upgrade all machines before the first uplink terms. An earlier release rejects their ledger rows.
