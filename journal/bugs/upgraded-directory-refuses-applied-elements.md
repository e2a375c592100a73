# An upgraded directory refused `up SCENARIO` after an element update

**Found by** an independent model tester. The new program read a user list differently. After the operator had overwritten and applied the element file, `up` refused because of the user list, which nobody had edited.

**Cause.** One digest covered all input files. Once any had changed, the new program's reading of all was compared with the old program's.

**Missing invariant.** Unchanged input is no edit.

**Fix.** `state.bin` has a digest for each of satellites, gateways, cells and populations, and only changed parts are compared. A directory without these digests gets the documented warning at its first `up` with a scenario file.

**Test.** `test_up_accepts_applied_elements_if_the_program_reads_another_file_differently`.

**Regression of the first fix**, found by an independent model tester. The digest of the populations omitted `[population_defaults]`: `test_up_refuses_an_edit_of_the_population_defaults`.
