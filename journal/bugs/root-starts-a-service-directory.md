# Root's `up` locked the service out of its directory

**Found by** an independent model tester. Root ran `up` and `rotate-keys` on the directory of the service's user, who could then not read the keys, so the unit restarted for ever.

**Cause.** `up` accepted everybody who could write the directory.

**Fix.** It refuses a cluster whose state file belongs to another user. An empty directory of another user is still accepted.

**Test.** `test_service_user_starts_what_root_has_restored`.
