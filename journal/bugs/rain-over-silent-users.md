# A new leader did not charge the rain over silent users

- **Found by** a model that read the code. 50 minimums of 5 Mbit/s got 6 dB of rain and left coverage. On real processes, their area admitted none before a leader crash and 20 after it.
- **Cause.** A ledger row kept only the lasting part of the reported loss.
- **Invariant and fix.** The ledger has everything by which a user is charged. A minimum's row keeps its rain in `satellite_loss_db`, and the leader commits each change that involves more than the fade margin. Older programs read the lower of the row's two losses, as before. Best effort keeps no rain, because such a user need not tell a new leader that it has ended.
- **Cost.** One row per minimum and change of rain, at most 1,024 per epoch and region. A new leader also plans a minimum with its committed rain until it reports.
- **Measuring it.** Headroom in rain depends on the newcomers' own losses: one leader admitted 14, 8, 9 and 5 of four successive groups. An earlier attempt compared such groups, which may explain the remainder that it could not trace. The test compares the same group in two clusters.
- **Tests.** `BorderLoad.NewLeaderChargesTheRainOverSilentUsers` and `test_rain_over_silent_users.py`.

## A later difference of 11 against 7

The first guess was a lost charge. The charges were identical, and the registry gave the same 14 holds in both clusters. The access nodes rejected the *reservations*:
the planner counted floors but not failure headroom, so it spent a request's three attempts on full beams, and a failover changed which. Both results were false refusals, and no overadmission.
The planner now counts headroom by protected node, and prefers a pair of beams that the nodes will accept.
