# A minimum under one satellite was acknowledged as protected

- **Found by** an independent model tester: a user with `require_protection` was admitted 9 s before only one satellite covered it.
- **Cause.** Passes are shortened by a margin for the error of interpolation. The forecast evaluated the tightest periods at their ends, where the setting or rising satellite is therefore still in view.
- **Invariant and fix.** A tight instant lies inside the true period. The instants are now twice the margin inside its ends, or at its middle.
- **Cost.** Tiles whose tightest period was missed admit less.
- **Test.** `Verdict.ProtectedMinimumIsCoveredTwiceBetweenTheSamples`.
