# One failure suspends minimums of a full area although all fit

- **Status:** open. No fix was attempted.
- **Found by** an independent model tester: with `fade_margin_db = 0`, one satellite kill left up to 28 of about 1,110 minimums unserved.
- **It is not the forecast's sampling,** at least in the one case that was traced. Simulated kills 15 s apart suspended up to 73. In that case the suspended user that was examined saw two beams, both full. Of those beams' 588 users, 104 also saw two beams with 4,700 units of protection copies, room for about 140 minimums.
- **Cause.** A minimum that holds a floor does not move to make room for one that has no other beam. `check` passes, because no unit is spare on the suspended users' beams.
- **Untried.** Let the planner move minimums off a beam whose floors fill it, if another of their beams has room.
- **Test.** `test_one_failure_suspends_nobody_in_a_full_area` in `known_issues/test_forecast_limits.py`.
