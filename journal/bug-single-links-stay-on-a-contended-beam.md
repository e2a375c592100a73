# Minimums with one link stayed on the only beam of others

**Found by** an independent model tester. Under three cells in a row, the failure of the southern one suspended 63 of 187 protected minimums for up to 8 s,
while the northern cell was half empty. After an earlier restart of that cell it suspended 157.

**Cause.** The middle cell held 87 earlier minimums that also saw the northern cell. A minimum leaves a contended beam only for units that it already has on
another link. These had `max_links = 1`, so they moved only when the planner's `dwell_epochs` had passed.

**Fix.** Such a terminal claims a whole floor in the free units of a beam that stays uncontended, and releases the old floor once a map shows the new one.
It needs no leader. Floors move only from contended to uncontended beams, so they do not oscillate.

**Result.** In the simulator the longest restore fell from 5.45 s to 0.35 s.

**Cost.** 16 bytes per terminal. While its beam is contended, a minimum with one link surveys its beams after 0, 0.3, 0.9, 2.7 and 8.1 s, and then every 10 s.

**Not covered.** A terminal in a fade stays. A first version moved those too, and changed the timing of `full_beams/notice_follows_a_confirmation` so that it
had one `overcommit`: a minimum with several links got a notice on its new floor 40 ms after it had released the old one, and did not claim that again in time.
Terminals with several links still move only within them: [bug-full-beam-is-not-repacked.md](bug-full-beam-is-not-repacked.md).

**Tests.** `test_shared_backup_cell.py`, which fails without the fix, and `SingleLinkFloors.*`.
