# `check` called a passed machine missing

**Found by** a model that ran random faults on several machines, soon after `check` began to name missing machines.

**Cause.** A machine was recognised only by the files of its nodes. A replaced one had none of the replicas that it had run in an earlier window.

**Fix.** Each segment's `run.json` has its machine's name. Older segments are still recognised by their files.

**Test.** `test_window_is_valid_without_the_history_of_a_moved_replica`.
