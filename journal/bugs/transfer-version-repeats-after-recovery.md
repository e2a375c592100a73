# A transfer version repeated after a recovery

- **Found by** an independent model tester: after `recover`, a user that returned to its earlier region was redirected forever.
- **Cause.** The recovered region counted transfers from 0, so the destination took the offer for a duplicate.
- **Invariant and fix.** Versions never repeat: `transfer_count` is at least the epoch.
- **Test.** `UserLocationTest.UserReturnsFromARegionThatLostItsTransferCount`, which was not run without the fix. Both real-process reproductions passed once.
