# A lower uplink maximum is refused

An independent model tester lowered `max_uplink_bps` from 4,000,000,000 to 100,000,000 beside full gateways, and got `no_capacity`.

A contract has one ratio between its directions, which was lowered until the paired maximum fits in 32 bits: by default above 2.147 Gbit/s. The paired minimum followed, so the lower maximum doubled it, and counted as an increase.
By the code, the opposite change added units without a test.

| Attempt | Result |
|---|---|
| Ignore the uplink maximum while there is no downlink maximum, since it is then stored unpaired | It fixed the case above, and was undone. Another tester showed that `max_rate_bps` then changed the ratio: removing it lowered the rank, and adding it oversold a port by 17 of 106 minimums |
| Also count no restored ratio as an increase | Dropped: it leaves the overselling |
| Saturate the paired maximum | The API would return another value than it was given. Not built |
| A flag for an uplink maximum that is stored unpaired | It would make the ratio independent of both maximums, and needs one more bit in the terms of every row. Not built |
| **Store such a maximum unpaired, without a flag** | Chosen. The state shows in the values: the uplink maximum does not determine the paired one, and its paired rate exceeds 32 bits |

**Fix.** The ratio depends on neither maximum. In that state `max_rate_bps` is the downlink's, and does not limit the paired rate; the terminal still caps each direction. Stored terms never have the state, and keep their meaning.

**Tests.** `ServiceTermsTest.NoMaximumChangesThePairedMinimum`, and `UplinkRowsTest.OnlyAnUnpairedMaximumCanBeBelowThePairedMinimum`.

**Cost.** An older program limits the paired rate of such a contract to its downlink maximum, and rejects the row if that is below the paired minimum. A stored contract with a lowered ratio gets the full one at its next change, which counts as an increase.
