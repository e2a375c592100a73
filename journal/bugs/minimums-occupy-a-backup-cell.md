# Minimums occupied the backup cell of others

- **Found by** an independent model tester, under three cells in a row without satellites. With `max_links = 1`, the failure of the southern cell suspended 63 of 187 protected minimums for up to 8 s, and without a leader for ever. With `max_links = 3`, 110 of 170 were admitted where 187 fit.
- **Cause.** The forecast charges a minimum to its nearest cell, and keeps room on the second for one failed cell. The planner spread floors over both, so 87 northern floors took the middle cell's room. A reservation's headroom lease needs that room too.
- **Invariant and fix.** With under two satellites in view, a stationary minimum is on another cell only while its nearest cannot carry it. It returns after `dwell_epochs`, or at once if another minimum finds no room on that cell.
- **Result.** On real processes all 170 are admitted. Nobody is suspended 1 s after the failure, also without a leader, or 2 s after the northern cell's restart.
- **Failed attempt.** A first version reverted a return during its handover, when both cells serve, so 87 of 188 stayed on the middle cell.
- **Cost.** A cell's failure hits all minimums to which it is nearest. In 1,577 random simulations of 2 to 4 overlapping cells with faults, lost minimum epochs rose by 1.3%, link changes by 4%, and handovers with a gap from 21 to 24. Admissions and traffic stayed within 0.2%. Neither program had a violation. In 500 more, with the [relocation by terminals](single-links-stay-on-a-contended-beam.md), which was later undone, lost epochs rose by 3.2%.
- **Tests.** `BackupCellTest`.

## Open

A return needs a leader, and takes up to about 17 s after a cell's restart. If the region loses its leader in that time and another cell fails, the latter's minimums stay suspended until
there is a leader: about 156 of 180 in `test_cell_failure_without_leader_soon_after_a_cell_restart` of `known_issues/test_forecast_limits.py`. The earlier program admitted only 106 of those,
and suspended about 9. A terminal with several links would have to return by itself; that was not tried.

**Later findings** of an independent model tester. Minimums with `max_links = 1` carry all their demand on the nearest cell: 100 customers under two equal cells got 625 Mbit/s instead of 1,165.
That cost stays, because a floor on the backup cell can suspend other minimums after a failure. Users that had ever moved did not return to a restarted cell, because the rule exempted them although the forecast charges their nearest cell too.
The exemption is gone; the test is `BackupCellTest.MovedMinimumsReturnToARestartedCell`. Where only cells serve, a vehicle now changes its cell midway between two instead of at the edge.

`known_issues/test_idle_second_cell.py` shows the lost throughput.
