# Added satellites and resized cells counted late

- **Found by** independent model testers. Requests got `no_protection` for up to 5 minutes after added satellites had started to serve, and under a cell with a scheduled resize until that resize. Earlier minimums stayed `unprotected`.
- **Cause.** The forecast kept its first sample and each tile's tightest instants, which preceded the satellites, until its window rolled. It counted a cell only if that one identifier served for 2 hours, and a resize gives a cell a new identifier. No review followed a satellite's start.
- **Fix.** The window restarts when a satellite enters service or a new orbit, and a restart discards the tightest instants. A cell continues in the new cell of its name: it counts where both cover the user, at the lower SNR. Each start of an access node causes a [sweep](retirement-keeps-protection-mark.md).
- **Second cause,** shown by the test on real processes. A review's token went to the node of the user's last report, which can have set. It now goes over all links, and waits for one.
- **Cost.** One more restart of the forecast per `apply` that adds or updates satellites.
- **Limit.** A cell that another name replaces has no successor, because one new cell could stand for several old ones and be charged for only one. New requests count the new cell once it serves.
- **Tests.** `ProtectionMark.AddedSatellitesProtectOnceTheyServe`, `ResizedCellProtectsWithoutInterruption` and `MovedCellCountsOnlyWhereItCoversAtBothPositions`; `test_retirement_marks.py` on real processes.
