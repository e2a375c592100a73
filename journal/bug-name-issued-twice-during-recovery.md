# While one terminal host recovers, the other issues its names again

- **Status:** open; no fix was tried.
- **Found by:** an independent model tester.
- **Symptom:** one customer host restarts from an older directory while a region has no quorum. A creation or rename with a
  taken name succeeds instead of getting 409. After the recovery, two terminals have the name permanently.
- **Cause, from reading the code:** `find_named_terminals` in `api/terminal_changes.cpp` trusts the names of a host that has not
  recovered. `can_apply_change` and `can_create_terminals` guard only the host that takes the change.
- **Missing invariant:** a name counts as free only when every host has recovered its names.
- **Test:** `test_name_stays_unique_during_recovery` in `tests/end_to_end/known_issues/test_outdated_state.py`, an expected failure.
  It covers the rename.
