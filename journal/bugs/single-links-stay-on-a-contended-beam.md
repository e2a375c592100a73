# Minimums with one link stayed on the only beam of others

**Found by** an independent model tester. Under three cells in a row, the failure of the southern one suspended 63 of 187 protected minimums for up to 8 s,
while the northern cell was half empty.

**Cause.** The middle cell held 87 earlier minimums that also saw the northern cell. A minimum leaves a contended beam only for units that it already has on
another link. These had `max_links = 1`, so they moved only when the planner's `dwell_epochs` had passed.

**Fix.** [The planner keeps the backup cell free](minimums-occupy-a-backup-cell.md). `test_shared_backup_cell.py` fails without a fix.

**Undone attempt** (af8833f). Such a terminal claimed a whole floor on an uncontended beam, and released the old one once a map showed the new one. In the simulator the longest restore
fell from 5.45 s to 0.35 s, and it needed no leader. A first version gave `full_beams/notice_follows_a_confirmation` one `overcommit`: a minimum got a notice on its new floor 40 ms
after it had released the old one, and did not claim that again in time. Excluding terminals in a fade hid that, but the case failed again after later commits.
The planner's fix covers the find, so the attempt was undone. The race remains, and no test shows it.
