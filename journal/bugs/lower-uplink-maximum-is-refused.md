# A lower uplink maximum is refused

An independent model tester lowered `max_uplink_bps` from 4,000,000,000 to 100,000,000 beside full gateways, and got `no_capacity`.

A contract has one ratio between its directions, which was lowered until the paired maximum fitted in 32 bits. The paired minimum followed, so the lower maximum doubled it, and counted as an increase.

Without a downlink maximum, the uplink's is never paired, and now leaves the ratio alone. `ServiceTermsTest.UplinkMaximumAloneLeavesThePairedMinimum` shows it.

With both maximums and an uplink maximum above 2^32 divided by the ratio, by default 2.147 Gbit/s, the bug remains, and has an expected failure. Another tester showed that removing
the downlink maximum from such a contract now raises its paired minimum too, which it did not before. A fix needs one more bit in the terms of every row, token and history.
Clamping the maximum was rejected, because the API would return another value than it was given. A contract that an earlier release stored keeps its low ratio until its next change, which is tested.
