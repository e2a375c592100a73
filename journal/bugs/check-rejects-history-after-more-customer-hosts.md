# `check` rejected intact history after a higher `--customer-hosts`

**Found by** an independent model tester. The window in which a machine had been down became "damaged", and `export` exited with 2.

**Cause.** For a period without history, a machine counts with the nodes of its newest segment. Those included terminal hosts that the window's scenario lacks.

**Fix.** A window omits such hosts when it has no file of them.

**Test.** `test_check_reads_an_outage_before_more_customer_hosts`.

**Open.** A higher count also shifts the ports of standbys, so an outside host must renew its enrolment, and joined machines add no standbys. Both need a record of when each customer host was added, on which all machines agree.
The count is an option of each machine today, and would have to move into the specification. `known_issues/test_added_customer_hosts.py` shows both.
