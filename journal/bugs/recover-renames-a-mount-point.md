# `recover` failed if the absent replica's directory was a mount point

**Found by** an independent model tester, who gave a replica its own file system. Each attempt ended with "Device or resource busy", and the region had no leader.

**Cause.** `recover` renamed the directory. With a symbolic link, that also moved the replica to another disk.

**Missing invariant.** A command changes only the entries of a data directory that is a mount point or a symbolic link.

**Fix.** `archive_data_directory` then copies the files and erases them.

**Cost.** The copy needs space in `data/`.

**Test.** `test_recover_keeps_a_linked_data_directory` in `tests/end_to_end/test_launcher_faults.py`. It uses a link, because a mount needs privileges.

## A read-only disk

Another model tester found that the erasure failed on a read-only disk, so `recover` exited with 3 at each attempt. Recovery must not depend on
the disk of an absent replica. The launcher now logs a failed move and continues, because a replica that returns with its old disk discards a
contradicting log. The archive can then be incomplete. Test: `test_recover_continues_if_a_data_directory_cannot_be_archived`.
