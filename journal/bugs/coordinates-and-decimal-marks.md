# Coordinates and decimal marks were misread

**Found by** an independent model tester.
Swapped axes in one column passed. Beside `41,15; -8,61`, or JSON strings with decimal commas, `231.800` and `64,125` were off by a factor of 1,000.
`41 -8,61` gave 41.13 N, 61 E, and the `s` of `41d 9m 30 s` meant south.

**Cause.** The checks of axes and decimal marks saw only the `lat` and `lon` columns of tables. The first comma of a position was always its separator.

**Missing invariant.** Every form of a position gets the same checks.

**Fix.** `find_angle_texts` yields the two angles of any record, and tables and JSON share `infer_decimal_comma`. JSON numbers keep their value in such a file.
`41 8,61` is reported as ambiguous.

**Regression of the first fix**, found by an independent model tester. The JSON name `10.125` became `10.1250`, because a zero was appended to keep the point from
separating thousands. The record now lists such fields in `decimal_point_keys`, and their text is unchanged.

**Cost.** None.

**Tests.** `UserFileTest`, `InputAmbiguityTest.RejectionNamesTheAmbiguity`.
