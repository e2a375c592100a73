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

[The results](../docs/uplink.md#results) are relative to programs that also ignore fairness and link limits, so the row without uplink demand is the reference. With one ratio, pairing
loses at most 1 point of the downlink. With a mix it loses 7 points in `monsoon` and 15 in `fleet`, since a unit serves one user in both directions. Independent grants could recover those, and no more.

## Searches

On 7c00c763, the seeds 1001 to 2000 of `uplink` and 1001 to 1090 of `uplink-single` had no failure. Two earlier seeds of `uplink-single` fail for one epoch, in deep rain, and neither is traced:
46 has a `displaced_minimum` by a withdrawn grant, and 50 an `overcommit` of one unit. Both are expected failures in `tests/end_to_end/known_issues/`.

`zanthe-backhaul` ran once, at a tenth of its size with seed 3: 99.989% availability in both directions, 88.9% of the bound, and one untraced `displaced_minimum` after the loss of a zone.

## What stands in the way

- The checker does not compute the uplink's SINR. That needs the position of each unit's sender in every co-channel beam, and its transmit pattern.
- Access nodes could avoid shared slots, if claims said that a floor has no power to spare.
