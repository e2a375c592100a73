# A new leader prefers its outdated border loads to committed ones

- **Status:** open; no fix was tried.
- **Found by:** an independent model tester.
- **Symptom:** a region's followers are cut off from the neighbour's controllers while the neighbour fills the shared beams.
  After one leader crash, an area that was full at 93 minimums had 169 or 170.
- **Cause, from reading the code:** in `controller/foreign_load_table.cpp`, any `published_load` outranks `committed_load`,
  however old it is, because a committed row has no version.
- **Missing invariant:** a leader uses the newest border load that it knows, whether published or committed.
- **Test:** `test_new_leader_uses_committed_border_loads` in `tests/end_to_end/known_issues/test_outdated_state.py`, an expected failure.
