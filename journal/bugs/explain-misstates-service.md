# `explain` said "served" at 0 kbit/s, and repeated events

**Found by** an independent model tester.

**Causes.** For a user with a minimum at any time, only the epochs with that minimum could be lost. And each window listed all rows of its
segments, which can span several windows.

**Missing invariants.** An outage depends on the terms of its epoch. An event is listed once.

**Fix.** Lost epochs include those of best-effort demand, also for `unserved_users_at_end`. A later window replaces the events that it repeats, and
the rows that restate a state after a rotation are left out.

**Tests.** `test_explain_does_not_report_served_without_rate`, `test_explain_lists_each_event_once_across_windows`.
