# `status` was serving without any terminal host

**Found by** an independent model tester. It exited with 0 while 0 of 40 minimums were served.

**Cause.** Each test of service used what hosts report, and a dead host reports no unserved user.

**Fix.** The cluster does not serve if a terminal host is silent, and the others report none of the committed users, or none of the committed minimums. `up` does not wait for that, because it cannot start another machine's hosts.

**Test.** `test_status_is_not_serving_without_terminal_hosts`.
