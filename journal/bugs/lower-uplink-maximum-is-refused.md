# A lower uplink maximum is refused (open)

An independent model tester lowered `max_uplink_bps` from 4,000,000,000 to 100,000,000 beside full gateways, and got `no_capacity`.

A contract has one ratio between its directions, which is lowered until the paired maximum fits in 32 bits: by default above 2.147 Gbit/s. The paired minimum follows, so the lower maximum doubles it, and counts as an increase.
By the code, the opposite change adds units without a test.

| Attempt | Result |
|---|---|
| Ignore the uplink maximum while there is no downlink maximum, since it is then stored unpaired | It fixed the case above, and was undone. Another tester showed that `max_rate_bps` then changed the ratio: removing it lowered the rank, and adding it oversold a port by 17 of 106 minimums |
| Also count no restored ratio as an increase | Dropped: it leaves the overselling |
| Saturate the paired maximum | The API would return another value than it was given. Not built |
| A flag for an uplink maximum that is stored unpaired | It would make the ratio independent of both maximums, and needs one more bit in the terms of every row. Not built |

`ServiceTermsTest.KnownIssueHugeUplinkMaximumChangesThePairedMinimum` is the expected failure.
