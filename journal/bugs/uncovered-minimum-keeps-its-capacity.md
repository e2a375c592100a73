# A minimum outside all coverage keeps its capacity

An independent model tester moved the ferries of a full cell out to sea, where nothing covered them. The empty cell refused every new minimum while they were away.

Only a report by radio moved a charge. A customer's minimum that has moved and has no signal now sends its report through the registry, every 3 s, as it does the measurement of a request.
Its region then plans and charges it at the new position. A loss of signal without a move sends nothing.

`test_minimums_that_leave_all_coverage_free_their_capacity_and_resume` shows it.

Cost: one request to a region every 3 s for each such terminal. It is not sent during a change of terms, nor for a generated vehicle or a terminal of an outside host.
