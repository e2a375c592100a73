# `check` passed an area with more minimums than can fit

**Found by** independent model testers. An area that was full at 211 minimums admitted 476 more, and the run passed.

**Cause.** `overcommit` looked only at grants. A suspension with a notice beside full beams was always excused, and without a failure nobody was suspended.

**Missing invariant.** The minimums that were acknowledged at their present positions fit after the loss of any one access node.

**Fix.** At three epochs at first, and now every 5 s up to 24 times, each set of beams is tested against the users that see no other beam, with one solution of the dual program. It uses no code of the forecast.

The same test is repeated after a loss of `fade_margin_db`, with a tolerance of 5%: `test_check_finds_admissions_beyond_the_fade_margin`.

**Not fixed.** The condition is only necessary, so an excess that shows only at another instant of the orbit passes.
Repeating the forecast would repeat its bugs. The bypass that first showed this was already fixed, so it was not run again.

**Tests.** `AdmittedLoadsTest`. Nine planted tests of suspensions admit more than their only cell carries, and now expect the counter too. 3,000 fresh small seeds had no such violation.
