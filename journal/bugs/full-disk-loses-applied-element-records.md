# `up` refused a file that was applied on a full disk

**Found by** an independent model tester. On several machines, `apply` read an element file with a skipped record while one disk was full. After `down`, `up SCENARIO` refused with "satellite 49 is new".

**Cause.** Only the command wrote `element_catalog.json`, and nothing repeated a failed write.

**Missing invariant.** The launcher repeats every write that belongs to a change in force.

**Fix.** The request carries the records of the files, and the launcher stores them after the scenario.

**Test.** `test_up_accepts_a_file_with_a_skipped_record_after_apply_on_a_full_disk`.
