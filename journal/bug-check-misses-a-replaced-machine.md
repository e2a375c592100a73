# `check` calls a replaced machine missing (open)

Found in a random run with machine faults, by a model that read its `check` failures. A window was invalid with "the history of machine j6 is missing",
although that directory was passed. The machine had only controllers, and had been replaced.

**Cause.** A machine without history counts as killed for the nodes of its newest segment. After a move, those are other replicas than the window has on it.

**Test.** `test_window_is_valid_without_the_history_of_a_moved_replica`, an expected failure. No fix was attempted.
