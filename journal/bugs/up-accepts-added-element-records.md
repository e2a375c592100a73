# `up` accepted added or removed element records after an orbit update

**Found by** the model that fixed the comparison of element files. `up SCENARIO` exited with 0 and ignored the edit.

**Cause.** The scenario's element file may be one that `apply` has read, and such a file can list unknown satellites or lack some. Nothing recorded which files those were.

**Missing invariant.** An element file lists what the first start or an `apply` has read, or else no unknown satellite and all of the first start that are still in service.

**Fix.** `cluster/element_catalog.json` holds the catalogue numbers that were read, and a digest of each file's numbers.

**Cost and limits.** One more file, which backups include. A directory of an earlier version has none, and keeps the earlier check, because its applied files are unknown.

**Test.** `test_up_refuses_other_satellites_after_an_orbit_update` in `tests/end_to_end/test_launcher_faults.py`.

## Older records

The same model found that any record older than a satellite's stored orbits was accepted, because superseded orbits are not stored. The catalogue now has a
digest of every record that was read, and a satellite in service needs a known one. It grows by 15 bytes per new record.
Test: `test_up_refuses_older_element_records_after_an_orbit_update`.
