# An outdated redirect left an admitted terminal without a region

Found by two independent model testers, with two triggers. A region's logs were restored from a time when a customer had left it. Or a gateway held
a redirect for 4 s, and the terminal followed it after its acknowledgement. The customers stayed `admitted`, and got no units.

**Cause.** The terminal reported to a region whose entry was a redirect with an older sequence number. It ignored that redirect, and the region
sent no `unknown` because it had an entry.

**Missing invariant.** An admitted terminal repeats its request whenever its region answers a report with anything but its admission.

**Fix.** Such a redirect counts as `unknown`. The repeated request follows the chain of redirects to the region that holds the user, or is decided anew if none does.

**Tests.** `ReconciliationTest.RestoredRedirectGetsTheUserThatReturnedAndChangedItsTerms`, `Admission.RepeatsItsRequestAfterARedirectOfAnEarlierAdmission`.
