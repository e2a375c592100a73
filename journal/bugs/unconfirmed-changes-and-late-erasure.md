# Two commands that claimed more than they had done

**A change without a commit was confirmed.** `LedgerWriter::is_copy_pending` mixed "committed" with "no commit is expected". They are now separate, and the second gives 503.
The waiter still waits for its 1 s. An immediate 503 would also hit the first changes after a leader's return, until the next repeated copy is confirmed.

**`replace` erased a log after it had failed.** The erasure was queued behind the exit of a process on a hung disk. A deadline before the erasure is not enough, because
the system call itself can hang. The files are therefore renamed, and renamed back if the launcher has cancelled meanwhile. The client then repeats its quorum check and its request.
A rename within the directory reads nothing, unlike the archive of `recover` on a mount point, so it works with an unreadable log.

The record of a cancelled attempt has [its own entry](cancelled-replace-excuses-deadlines.md).
The kept log needs its space until the new one has caught up.
