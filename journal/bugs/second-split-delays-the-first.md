# A second split delayed the transfers of the first

- **Found by** `fault_search`: `leaked_lease` in `no-fault` seed 640186, where two regions planned a user 12 s after its split.
- **Cause.** Each split restarted the region's only pass over the ledger, which spread the earlier split's remaining users over 5 s more.
- **Invariant and fix.** Each split has a pass of its own, which ends on time.
- **Test.** `SplitPace.SecondSplitDelaysNoTransferOfTheFirst`. The stored scenario `user_is_in_two_planners_after_a_transfer` has passed since moved users' tiles are kept current, also with 60 other seeds, and is now a regression.
