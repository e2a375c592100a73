# Distant refusals caused false `no_capacity`

- **Found by** an independent model tester: 150 refused terminals made a town 6,000 km away get `no_capacity` at 68% of its capacity.
- **Cause.** Each repeated request replaced its area's local samples, so refused tiles scanned in turn for ever. Beyond the budget of scans, the forecast refused.
- **Invariant and fix.** A lack of time is no refusal: such a request commits nothing and gets `commit_timeout`. A tile also keeps the limit of a refusal after its own scan until a tile nearby gives up quota or the window rolls.
- **Cost.** The deferred terminal repeats its request after 0.5 to 2 s instead of 5 to 20 s.
- **Test.** `ScanBudgetTest.DistantRefusalsCauseNoRefusalOfAMinimumThatFits`.
