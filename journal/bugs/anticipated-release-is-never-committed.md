# A restored registry left a user in a ledger without a plan

**Found by** the registry's search: seeds 62000069 and 81000099 of `RestoredRegistry`.

**Cause.** A leader that gets a release while it commits another entry of the user stops planning it, drops the release, and relies on its repetition. A registry that is restored meanwhile never repeats it.
In the second seed, a later request brought the user back into the planner at another position, which the ledger never got.

**Fix.** The leader keeps a release from the registry until it can commit it. A commit that adds a user to the planner also records its position.

**Test.** Both seeds are in `test_registry_seeds.py`.
