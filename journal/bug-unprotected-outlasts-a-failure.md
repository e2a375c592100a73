# `unprotected` outlasts a node's failure

- **Found by** an independent model tester. A minimum that was raised while one of its two cells was down still had that reason 15 s after the cell's return. It is open.
- **Cause.** The reservation finds one link, and commits the reason. Only a move, an increase or a change of the network reviews it.
- **Not tried.** The leader would have to review such minimums once their planned links include failure headroom. Taking the reason from coverage alone would hide a minimum that really has none.
- **Test.** `known_issues/test_outdated_protection.py`, an expected failure.
