# An old, damaged log copy stops a host

**Status:** open, except for the message. **Found by** an independent model tester.

`terminals.log` was an older snapshot with one flipped bit. The host refused to start, and called the intact `terminals.log.backup` damaged.
An operator who deleted that file would have lost the only good copy.

**Cause.** A damaged snapshot has no valid revision, so it can be newer than the other copy. The message named the copy with the higher valid revision.

**Fix.** The message names the damaged copy. Trusting the revision of a damaged record was rejected, because the damage can be in that field.
A separate checksum of the revision would decide most cases, and was not tried.

**Test.** `known_issues/test_damaged_log_copy.py` asserts the message, and expects the refusal.
