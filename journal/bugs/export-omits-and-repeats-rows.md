# `export` omitted, added and repeated rows

**Found by** an independent model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Status 0 without a terminal host's file | Only computed tables looked for all files | Every table that reads them does, in each segment | `test_export_rejects_missing_terminal_host_file`, `SegmentsTest.MissingFileOfATerminalHostInOneSegmentIsAnError` |
| `floors` ignored `--users` | The filter applied only to terminals' files | It applies to every row with a user | `PartialHistoryTest.FloorsOfOtherUsersAreNotExported` |
| Links appeared twice after another host's crash | A surviving host kept their start across the gap | The later row starts after the gap | `test_export_has_no_overlapping_links_after_a_host_crash` |
| `tiles` ignored splits | A stay had the region of its start | A split starts a new row | `test_region_has_no_quorum_loss_or_tile_before_its_split` |

**Missing invariant.** A table has each selected row once, or the command fails.
