# The refusal of an outdated change overwrote a newer copy

**Found by** a model, while it read the recovery. A host started from an older directory with an undecided change, while the region of the copy had no leader.
The terminal repeated that change and was refused. Its confirmed later changes, such as a new name, were then lost.

**Cause.** A refusal raises the revision, so that no recovery repeats the change. It also did so for unverified settings, whose copy then replaced the newer one.
The missing invariant is that a revision rises only on settings that are known to be current.

**Fix.** The host records a refusal in the first review after the terminal's verification.

**Test.** `CopyOutageTest.ARefusalOfAnOutdatedChangeOverridesNoCopy`.
