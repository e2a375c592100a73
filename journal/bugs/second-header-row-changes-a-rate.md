# A direction or unit in a second header row was skipped

**Found by** an independent model tester. `Uplink` above `CIR (kbps)` gave a downlink minimum, and `Mbit/s` below `min_rate_kbps` a thousandth of the rate.

**Cause.** Rows before the header, and labels after it, were skipped unread.

**Fix.** A label of a rate or radius that states another unit or direction than its column rejects the file. A label to the left of an empty field counts as a merged cell, but only gives a direction to a heading without one.

**Test.** `InputAmbiguityTest.SecondHeaderRowMustAgreeWithTheHeadings`.

**Wrong at first.** A second model tester showed that a title such as `Region,Houston TX` was rejected as a direction. A cell now counts as a label only if all of its words are directions, units or terms for a rate.
