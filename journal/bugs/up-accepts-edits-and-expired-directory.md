# `up` accepted edited element files and an expired directory

Independent model testers edited an element file after an `apply`, and set the start time back by over six years.

**Cause.** After an `apply`, element files were not read. The age was never checked.

**Fix.** Each satellite's records are compared with its stored and applied orbits. `check_restart` checks the age.

**Test.** `ScenarioEditsTest.ElementFilesAreComparedAfterAnApply`, and `test_up_refuses_an_expired_directory` in
`tests/end_to_end/test_launcher_faults.py`.

For added, removed or older records, see up-accepts-added-element-records.md.
