# What a minimum is charged, given that it can be lowered

## Problem

A floor has `paired rate / unit rate` units, at the highest CQI at which those units also carry the uplink minimum. Where power limits the uplink, a lower downlink minimum leaves too few units
for it. The CQI then falls by one step, and the floor grows. Four terminals that went from 136 to 130 Mbit/s, with 60 up, so displaced a fifth for good. A decrease is never tested.

No rule for the CQI avoids that. At one CQI the units fall with the rate, and they must stay above what the uplink needs, so at some rate they jump up.

## Options

| Option | Result |
|---|---|
| Test such a decrease like an increase | A customer could be refused a cheaper contract. Rejected |
| Lower its rank | The same customer would be suspended instead, without a cause. Rejected |
| Size a floor as the greater of the two directions' units | The exact answer. Planner, access nodes, terminals and two checkers compare units times rate with the paired minimum, in [about 120 places](uplink.md#options). Not built |
| Keep the old paired rate after such a decrease | The terms would need a third rate, in every row, token and history. Not built |
| Charge the largest floor of any lower minimum | Chosen |

`find_costliest_terms` visits the rates just below each step of the CQI, down to the paired uplink minimum. A lower uplink minimum never takes more. A floor can still grow at a decrease, but only into units that it was charged.

## Cost

The charge over the floor's own units, for the downlink CQIs 7 to 15 at which the terminal has the power:

| Down and up, Mbit/s | Uplink loss of 2 dB: mean | Most | 12 dB: mean | Most |
|---|---|---|---|---|
| 2 and 0.256 | 1 | 1 | 1 | 1 |
| 20 and 2 | 1 | 1 | 1.02 | 1.17 |
| 20 and 5 | 1 | 1 | 1.12 | 1.20 |
| 50 and 20 | 1.03 | 1.10 | 1 | 1 |
| 10 and 10 | 1 | 1 | 1 | 1 |

Only a contract whose power limits its uplink, and whose downlink determines its paired rate, pays, by at most one step of the CQI. In the case above, the fifth terminal is now refused: it fits only until the others lower their minimums.
