# A lower minimum displaces another

An independent model tester lowered the downlink minimum of four terminals with 60 Mbit/s up. Their floors grew, and a fifth minimum in the cell was suspended for good.

Power limited their uplink, so the lower paired rate lowered the floors' CQI. Admission had charged only the floor of the first contract, and a decrease is not tested.

It now charges [the largest floor of any lower minimum](../lowered-minimums.md), which also has the cost. `LoweredMinimumsTest.NoLowerMinimumIsChargedMore` shows it.
Minimums that an earlier release admitted are charged in the new way too, so a full area of them can show a shortfall.
