# An outdated terminal host reports old positions

- **Status:** open; no fix was tried.
- **Found by:** an independent model tester.
- **Symptom:** 60 minimums move within a region, later customers fill the area, and the host of the 60 restarts from a directory
  from before the move. The 60 then rank last permanently. If the region of their copies has no quorum, refused customers are
  admitted too: an area that was full at 84 minimums ended with 143.
- **Cause, from reading the code:** an unverified terminal defers only its requests (`terminal_host/terminal_recovery.cpp`).
  Its report moves its load to the old tile (`apply_report` in `controller/admission_service.cpp`). `recover_copy` then applies
  the confirmed position as a new move, which is reviewed as an arrival.
- **Missing invariant:** an unverified position changes neither the ledger's loads nor a rank.
- **Test:** `test_outdated_host_does_not_overfill_area` in `tests/end_to_end/known_issues/test_outdated_state.py`, an expected failure.
  It covers the overfull area, not the ranks.
