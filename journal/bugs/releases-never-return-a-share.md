# Releases never returned a region's share

**Found by** an independent model tester. With gateway limits and a distant region down, users that came and went were refused while 7 of 54 floors were in use.

**Cause.** A share counted every admission until the silent region's receipt, instead of the growth of the load.

**Fix.** A release cancels an unconfirmed admission: any for the gateways, and one of its own tile for shared beams. The count never falls below 0, because the silent region can have seen the lowest load.
A move or transfer cancels nothing, because its load remains.

**Cost.** One hash table update per admission and region that shares its beams or gateways. Not measured.

**Test.** `test_only_releases_return_a_share` (54 of 80 before).
