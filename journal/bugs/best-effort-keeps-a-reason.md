# A best-effort admission got the reason of a minimum

- **Found by** an independent model tester. One update with a move and a change to best effort left `unprotected` or `no_capacity` in 40 of 40 terminals.
- **Cause.** The move's review waited for the change, and then did not test whether the entry still had a minimum.
- **Fix.** A review changes only an admitted minimum.
- **Test.** `ProtectionMark.BestEffortGetsNoMarkFromAMove`.
