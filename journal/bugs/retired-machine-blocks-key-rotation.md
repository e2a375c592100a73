# A retired machine without nodes blocked key rotations

**Found by** an independent model tester. The machine had joined with the role `terminal-host`, got no host, and was retired and switched off.

**Cause.** A retired machine counted as in use if it had ever had a role besides `controller`.

**Fix.** It counts only while the specification places a node on it that is not retired.

**Test.** `test_retired_machine_without_nodes_blocks_no_key_rotation`.
