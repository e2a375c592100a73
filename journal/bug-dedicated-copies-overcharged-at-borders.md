# A region charges its neighbours' dedicated copies as minimums

- **Status:** open. No fix was attempted.
- **Found by** an independent model tester: one region admits 99 to 100 dedicated minimums, and three regions 66 to 71. They admitted 81 before foreign minimums were charged in full and borders had a lock.
- **Cause,** from reading the code. `TileDemand::get_own_load` adds `dedicated_copies` and `cell_backup` to `min_rate_kbps`. The neighbour requires them to fit after a satellite failure, whereas `TileAccount::get_required` of the owner does not.
- **Untried fix.** A third load class in `TileLoad`, which changes the format of the published and the committed rows.
- **Test.** `known_issues/test_dedicated_border_loads.py` admits 91 and 75. It passes with shared protection.
