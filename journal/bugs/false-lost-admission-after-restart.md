# A change of terms across `down` and `up` counted as `lost_admission`

**Found by** independent model testers, whose customers all had the terms that they had requested.

**Cause.** The request's row was in the previous window, so the answer looked like unrequested lower terms.

**Missing invariant.** Terms are unrequested only if the history has every request since the last acknowledgement.

**Fix.** If sequence numbers between the last acknowledgement and the window's first request have no row, an answer to one of them, or a
refused change, can state their terms. Every other lower answer still counts.

**Tests.** `RestartedHostTest`, with a true violation beside each case.
