# Retiring an access node left its minimums marked as protected

- **Found by** a model tester, as part of "`apply --retire` evaluates no admission".
- **Cause.** Only a request or a move evaluated the mark `unprotected`.
- **Fix.** When the satellites or the usable cells change, `ProtectionSweeper` reviews every minimum. Such a review states no move, so it lowers no rank.
- **Cost.** One forecast query and one token per minimum, at most 64 per epoch and region.
- **Orbits.** An independent model tester lowered a ring, which started no sweep. Every `apply` now does: `ProtectionMark.FollowsAnUpdateOfOrbits`.
- **Lost sweeps.** A failover ended the sweep, and none started if the region had no leader at the `apply`. Each new leader now sweeps if the network was ever updated: `ProtectionMark.NewLeaderReviewsARetirementWithoutALeader`.
- **Open.** Nothing tells the operator that the admitted minimums no longer fit after a failure. `known_issues/test_forecast_limits.py` shows it.
- **Test.** `test_retirement_marks.py`.
- **Regression.** An independent model tester scheduled the resize of a cell an hour ahead, and the sweep marked all its minimums: the forecast counted neither the old cell nor the new one until then.
- **Two failed fixes.** Skipping the users under a cell that has yet to start let an unrelated cell hide a retirement, as another model tester found. Skipping only those under a successor ignored the horizon of 2 hours,
  as a model reviewer found: a resize beyond it hid a retirement, and a successor that lasted under 2 hours started no sweep.
- **Fix of all three.** No user is skipped. A review counts the fewest cells over the user at any instant of the horizon, and every start or end of a lifetime starts a sweep.
  `ProtectionMark.DistantResizeHidesNoRetirement` and `FollowsTheRetirementOfASuccessor` show the reviewer's cases.
