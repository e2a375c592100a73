# `replace` erased a log long after its quorum check

**Found by** an independent model tester, with `fsfreeze`. While the state disk hung, `replace` ignored its timeout and was interrupted. Another replica then lost its disk. When the first disk returned,
the launcher erased the second log of three, and the region needed `recover`.

**Cause.** The launcher kept the request until the disk responded, although the command had checked the quorum before sending it.

**Missing invariant.** A restart follows its checks within 2 s, or has no effect.

**Fix.** The launcher answers after 2 s that it has done nothing. The command then repeats its checks and its request until its timeout. A probe of the disk that outlasts its request covers the next one, so a slow disk still permits a restart.

**Regression of the first fix**, found by an independent model tester. Every probe covered the next 2 s, so a rolling `restart` killed a node after the disk had begun to hang.

**Tests.** `test_replace_that_times_out_on_a_hung_state_disk_has_no_effect`, `test_each_restart_probes_the_state_disk`.
