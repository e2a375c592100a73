# `check` passed a window that lacked access nodes' files

**Found by** an independent model tester, which deleted them from some segments.

**Cause.** One file anywhere in the window, or any fault of the node, counted as its history. Plans accepted under a stale term in the other segments could not be seen.

**Fix.** A window is invalid if an access node ran and had granted units in a segment that lacks its file.

**Test.** `test_segment_without_access_node_files_is_invalid`, which also has a dead node without files.
