# Commands exited with 0 after a failed write

**Found by** an independent model tester.
`validate`, `explain` and `compare` truncated their output on a full disk without a message.

**Cause.** The buffers were flushed at exit, where nothing checks the result.

**Missing invariant.** Status 0 means that the output is complete.

**Fix.** `main` flushes and checks standard output after every command. A failure gives a message and status 2; a verdict's status 1 or 3 stays.

**Cost.** None.

**Tests.** `test_failed_output_is_an_error`.
