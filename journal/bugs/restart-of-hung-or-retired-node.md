# `restart` and `replace` failed on hung, retired and mounted nodes

Independent model testers found that a retirement during `restart` left 45 satellites drained, that a hung node
was never restarted, and that `replace` failed on a mounted data directory.

**Cause.** Requests rejected the key of a retired node, the drain waited for the hung node's answer, and erasing removed the
directory itself.

**Fix.** Requests skip retired nodes, only nodes that answer are drained, and erasing removes the directory's entries.

**Test.** `test_paused_satellite_stops_neither_a_key_rotation_nor_its_restart`, `test_restart_skips_a_node_that_retires`
and `test_replace_keeps_a_linked_data_directory` in `tests/end_to_end/test_launcher_faults.py`.
