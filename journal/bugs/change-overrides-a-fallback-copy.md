# A change overrode the copy of a silent fallback region

**Found by** an independent model tester. Only a fallback region had a confirmed deletion, and it was silent when the host started from an older directory.
A change of the demand then revived the terminal for good.

**Cause.** The change gave all of the older settings the highest revision. The missing invariant is that a command supersedes only what it sets.

**Fix.** The settings store a revision for each field, as its distance from the overall revision. A recovery merges the host's settings with every copy that has a later
revision of any field, and a deletion overrides all changes. A region keeps one copy of a terminal, so the host sends no fallback copy to a region before it has read and merged
the one that the region has.

**Cost.** A terminal's log row and copy grow by 9 to about 40 bytes. Settings of earlier releases have no distances, which gives all fields the overall revision. An earlier
program keeps the distances as an unknown field, so its changes raise the revisions of all fields. The format version therefore stays.

**What remains.** Until the fallback region returns, the terminal shows its older settings.

**Tests.** `SilentFallbackRegionTest` and `test_fallback_copies.py`.
