# The event stream omitted a last state

**Found by** an independent model tester. `/v1/events` stayed at `suspended` for a served terminal, and missed a departure from a
fleet after a host restart.

**Cause.** The lister compared states only after reviews, but a search suspends outside one, so a listing could show a state that the lister
never saw. It also kept fleet changes in memory only. The missing invariant is that a state that differs from a listed one has
a higher change number.

**Fix.** The lister compares after each suspension and whenever it lists a terminal. Every restored terminal counts as having
possibly left a fleet, so each open stream reads all of a host's terminals once after its restart.

**Tests.** `ReviewObserverTest` fails without the comparison after a suspension, and `CustomerEventTest` covers the fleets.
