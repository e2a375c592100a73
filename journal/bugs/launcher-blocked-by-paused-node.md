# One paused node blocked the launcher

Independent model testers stopped one node with SIGSTOP. The API, `status` and all restarts then hung for 30 s
at each history rotation or reload.

**Cause.** The main loop waited for answers. The missing invariant: no node can hold up the main loop.

**Fix.** `AnswerGatherer` queues a completion instead. Rotations, reloads, `status` and `recover` use it.

**Test.** The two `test_paused_*` tests of `tests/end_to_end/test_launcher_faults.py`.

**Cost and limits.** Selectors that depend on the cluster's state, layout commands and the revision check of `apply` still wait up to 1 s
in the main loop. A silent node delays each reload by about 6 s.
