# A stale response had the demand of later terms

**Found by** the registry search, `OverlappingFaults` seed 7000381: a minimum of 100 kbit/s with a demand of 3 Gbit/s that nobody had set.

**Cause.** A response takes the terms from the host if only that has the region's acknowledgement. It kept the registry's demand, which the queued terms had clamped.
The missing invariant is that a snapshot's demand is clamped by the terms that it shows.

**Fix.** The registry adds the unclamped demand to a `requesting` snapshot with a queued request, and the API clamps it again. The host's demand cannot be used, because it can precede the change.

**Test.** `AcknowledgedTermsClampTheDemandOfAStaleResponse`.
