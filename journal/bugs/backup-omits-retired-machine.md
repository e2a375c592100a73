# `backup` did not name a silent retired machine that had nodes

**Found by** an independent model tester. `omitted_hosts` was empty, although a restore needs that machine for its gateway and terminal hosts.

**Cause.** The error of every retired machine was dropped, but a retirement moves only controllers.

**Fix.** `backup` drops it only for a machine without a node besides its API agent.

**Test.** `test_backup_names_a_stopped_retired_machine_that_has_nodes`.
