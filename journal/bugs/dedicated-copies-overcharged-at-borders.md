# A region charged its neighbours' dedicated copies as minimums

- **Found by** an independent model tester: one region admitted 99 to 100 dedicated minimums, and three regions 66 to 71.
- **Cause.** A published minimum included `dedicated_copies` and `cell_backup`. The neighbour required them to fit after a satellite failure, whereas their own region does not.
- **Invariant and fix.** A load reserves the same in every forecast. A region publishes what it requires itself under each constraint: the load after a failure as the minimum, and the remaining copies as best effort, which needs room only without a failure. A tile without a survey still publishes the whole sum. The format is unchanged.
- **Tests.** `CapacityForecast.ChargesAForeignDedicatedCopyLikeAnOwnOne` and `test_dedicated_border_loads.py`.
