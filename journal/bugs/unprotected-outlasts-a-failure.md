# `unprotected` outlasted a node's failure

- **Found by** an independent model tester. A minimum that was raised while one of its two cells was down still had that reason 15 s after the cell's return.
- **Cause.** The reservation finds one link, and commits the reason. Only a move, an increase or a change of the network reviewed it.
- **Fix.** `ProtectionSweeper` reviews such a minimum once two access nodes over it respond. The ledger does not state why a minimum is marked,
  so a new leader, or a region that receives the user, does so once for every marked minimum.
- **Regression.** Another model tester found that the sweep of an unrelated `apply` cleared the mark while the node was still down. A sweep now leaves such a minimum alone: `ProtectionMark.UnrelatedChangeKeepsTheMarkOfAFailedNode`.
- **Cost.** One forecast query and one token per marked minimum and leader, at most 64 per epoch and region.
- **Test.** `ProtectionMark.ClearsWhenAFailedNodeReturns`, and `test_outdated_protection.py` on real processes.
