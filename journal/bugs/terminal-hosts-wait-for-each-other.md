# One failed terminal host held up the others

Independent model testers saw a host wait 33 s for another host's backoff, and every creation fail while one host was down.

**Cause.** Restarts and the permission to issue identifiers were decided for all hosts together, not per host.

**Fix.** Each host restarts at its own time. Creations skip hosts that are dead, silent or not recovered.

**Test.** `test_failing_terminal_host_delays_no_other_host` in `tests/end_to_end/test_launcher_faults.py`.

**Cost and limits.** A creation with a name still needs all local hosts, because names are unique.
