# Two spellings of a zone counted as two zones

**Found by** an independent model tester.
`Île` and `île`, or composed and decomposed accents, hid a single point of failure from `validate`. `apply` did not compare with existing zones at all.

**Cause.** Names were compared in ASCII case only.

**Missing invariant.** One failure domain has one name.

**Fix.** Scenarios and `apply` compare names after Unicode NFKC case folding.

**Cost.** A new dependency, utf8proc. The standard library has no normalization.

**Tests.** `InputAmbiguityTest.ZoneHasOneSpelling`, `AddedGatewayUsesTheSpellingOfItsZone`.
