# Ctrl-C left another machine drained and locked

**Found by** an independent model tester. `drain --undo` was refused for 20 s.

**Cause.** The signal ended the process at once, so it neither undid its drains nor released the other machine's lease.

**Fix.** `drain`, `restart` and `replace` defer SIGINT, SIGTERM and SIGHUP to their next wait, which then fails like a timeout. The signal ends the process after the cleanup, or at once if it is repeated.
A temporary drain that the command makes permanent at its end would also cover SIGKILL. But in a rolling upgrade the new command talks to an old launcher, which would end that drain.

**Test.** `test_one_command_maintains_the_nodes_of_all_machines`.
