# `status` omitted the state of other machines

Independent model testers found that `status` listed only local faults, and reported serving while the terminal hosts of
another machine were restarting.

**Cause.** Only a node's own launcher knows both.

**Fix.** It adds them to the node's answer, even if the node is dead.

**Test.** `test_status_lists_remote_faults` in `tests/end_to_end/test_host_operations.py`.

**Cost and limits.** A machine whose launcher is down reports neither.
