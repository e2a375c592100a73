# A failed write left a change half done

Independent model testers filled the disk during `apply` and `move`. Old satellites stopped, new ones never started,
and a repetition exited with 0.

**Cause.** The steps after storing the scenario ran once. The missing invariant: a stored change is repeated until it is in force.

**Fix.** `rollout.cpp` keeps the remaining steps and retries at each tick. Retired nodes stop only after the reload.
`apply` waits for an earlier rollout first.

**Test.** `test_apply_continues_after_a_failed_write` in `tests/end_to_end/test_launcher_faults.py`.

**Cost and limits.** If the disk stays full beyond the change's epoch, it takes effect late and without handovers.
