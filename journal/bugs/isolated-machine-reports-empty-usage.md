# An isolated machine reported 0 s of owed time

**Found by** an independent model tester. The answer had status 200 and no mark, as on a machine that had just been replaced.

**Cause.** A read used the local store, whatever it lacked.

**Fix.** The answer has `is_stale` unless the launcher reaches the registry, and has completed an exchange in the last 20 s and since it regained that contact. A store that is behind exchanges with all machines, since one can be as empty as itself. A CSV has no such field, so it gets status 503 without `allow_stale=true`.

**Test.** `test_outdated_usage_is_marked_or_refused`.

**Cost.** With several machines, a CSV is refused for a few seconds after `up`, and while the registry has no leader.
