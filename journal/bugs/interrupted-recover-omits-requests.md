# Terminals did not request again after a `recover` that timed out

**Found by** an independent model tester. The region elected a leader after the command had ended, and that knew 87 of 120 admitted users. A restarted replica with a full disk was one cause of such a timeout.

**Cause.** The command made the terminals request again, after its wait. A replica reports a full disk only after a failed write, so `recover` could choose it as a voter.

**Missing invariant.** The launcher completes what a command has begun.

**Fix.** The launcher repeats the requests once the region has a leader. `recover` ends at once if a chosen voter cannot write and another replica could, and names it. It does not choose again by itself, because the other log can be older.

**Cost.** `recover` returns up to 1 s later.

**Tests.** `tests/end_to_end/test_interrupted_recovery.py`.
