# Frequent changes of terms starved a redirect

**Found by** an independent model tester. Customers that returned to a region and changed their requested terms ten times per second stayed `requesting`.

**Cause.** Each redirect had an outdated sequence number. The missing invariant is that new commands do not discard the progress of a request.

**Fix.** A terminal follows the redirect of its last *transmitted* number, and an earlier redirect pauses its transmissions for a round trip. Following
any redirect was rejected, because the region can still admit a later transmission.

**Test.** `Change.FrequentChangesDoNotStarveTheRedirectOfAFirstRequest`.
