# The first machine's slow clock lowered grant versions

Found by an independent model tester. The first machine stopped 30 s before the others, and its wall clock did not advance
meanwhile. After `up`, all machines adopted its time, and epochs and grant versions repeated.

**Cause.** `up` compared only the wall clock with the last run, and replaced that clock afterwards.

**Missing invariant.** The time that a launcher finally uses is not behind its last run.

**Fix.** `up` refuses such a time, as it refuses such a wall clock, and identifies the machine. A machine with only controllers is
exempt: it may have joined with a clock that was ahead.

**Failed attempt.** Taking the next machine's time left the slow machine's replica unreachable, so a region of three never elected a leader.

**Test.** `test_hosts_do_not_adopt_a_time_before_their_last_run`.
