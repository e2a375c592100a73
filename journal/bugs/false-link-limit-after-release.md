# A quick request after a release counted as `link_limit`

**Found by** independent model testers: "holds 2 links; max_links is 1" for terminals that had requested 3.

**Cause.** A terminal applies a request's `max_links` at once, but records it when it transmits. The checker applied the released admission's limit
until then, and also the limit of an answer that arrived after the release.

**Missing invariant.** A release ends the old terms.

**Fix.** From a release to the next request's row, the limit is the higher of both. If a sequence number between them was never transmitted, it is 3.

**Tests.** `ReleasedLinkLimitTest`, with true violations beside the cases.
