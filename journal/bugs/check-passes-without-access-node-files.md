# `check` passed a window that lacked access nodes' files

**Found by** an independent model tester, which deleted them from some segments.

**Cause.** One file anywhere in the window, or any fault of the node, counted as its history. Plans accepted under a stale term in the other segments could not be seen.

**Fix.** A window is invalid if an access node ran and had granted units in a segment that lacks its file.

**Test.** `test_segment_without_access_node_files_is_invalid`, which also has a dead node without files.

**Regression.** An independent model tester found that this invalidated a `fault pause` across a rotation: the node got no new file and continued in its old one.
Such a node needs no file in that segment: `test_node_that_was_paused_at_the_rotation_needs_no_new_file`.
