# A refused `up --join` had joined

**Found by** an independent model tester, with the directory of a retired machine and a new name. `up` exited with 2, and the cluster had a machine that never ran.

**Cause.** The directory was compared with `--host` only in the launcher's set-up, after the join.

**Fix.** That check precedes the join. Any error after a join that this command has committed gives status 3, and names `up` and `retire-host` as the remedies.
Likewise, a command whose launcher stops while it runs exits with 3; a tester saw `apply` and `split` exit with 2 after their commit.

**Tests.** `test_refused_join_adds_no_host`, `test_interrupted_restart_leaves_no_drain`.
