# A decayed satellite stayed through an older element set

**Found by** an independent model tester.
A satellite whose latest set had a past `DECAY_DATE`, or had left `altitude_km`, flew on its old orbit. `apply` had the same order of steps, and an
ambiguous `DECAY_DATE` counted as none.

**Cause.** Filters ran before duplicates were removed.

**Missing invariant.** A satellite is judged by its nearest set.

**Fix.** `SetSelector` applies each entry's filter also to the nearest set of all files. Removing duplicates first would break two entries that filter one file
differently, and change the order of satellites.

**Regression of the first fix**, found by an independent model tester. A `DECAY_DATE` of `-1` or `1900-01-00` made its set malformed. Both mean no date again:
`InputAmbiguityTest.PlaceholderIsNoDecayDate`.

**Cost.** None.

**Tests.** `InputAmbiguityTest.SatelliteIsJudgedByItsNearestSet`.
