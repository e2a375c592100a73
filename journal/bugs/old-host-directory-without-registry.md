# Without the registry, a host serves from an old directory (open)

**Found in** the project's own records, by reading. It is now reproduced: a host that starts from an older directory while the registry is down serves a minimum at the position that it has left. The registry's return corrects that.

**Why it is not fixed.** An old directory and a current one look the same, and a host must serve from a current one without the registry. Only the registry is certain to know a later row.
Standbys usually do, but a single machine has none, and instances of a host share no key. A region knows only the positions at which a terminal had a signal. Reads in that time have `is_stale`.

**Test.** `OlderDiskTest.KnownIssueWithoutTheRegistryAMinimumIsServedAtItsOldPosition`.
