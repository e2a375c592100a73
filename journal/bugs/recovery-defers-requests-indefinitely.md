# A distant outage stopped the customers of a restarted host

Found by an independent model tester, as a regression of [the recovery from older directories](older-directory-overrides-ledgers.md). A host crashed while the region
with its copies had no quorum. Its customers in healthy regions ignored redirects and repeated no refused request, for as long as the outage lasted.

**Cause.** A restarted terminal takes a new sequence number, and accepts only answers to it. Its request waited for the region of its copy without a bound.

**Missing invariant.** One region's outage delays no request to another beyond its 5 s.

**Fix.** Once another region has answered for 2 s, terminals whose copies' region has not send their requests. Releases and changes still wait, because an outdated one destroys an admission.

**Cost.** If no region answers at all, the request still waits, and the API answers 503. A host whose launcher has kept running
[needs no region](outdated-host-reports-old-positions.md), and gets its `commit_timeout`: `test_current_host_needs_no_leader_after_a_crash`.

**Test.** `OlderDiskTest.OutageOfTheCopiesRegionDelaysNoRequestElsewhere`.
