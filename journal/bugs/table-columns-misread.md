# Table rows were read with the wrong columns

**Found by** an independent model tester.
A comment that mentioned "latitude, longitude" became the header. Rows after a second header kept the first one's order. A row without one field
was read shifted. `x` and `y` outranked `Latitude (°N)` and `position`.

**Cause.** The first row with matching names fixed the layout of the whole file, only excess fields were checked, and any exact name beat a qualified one.

**Missing invariant.** A value is read under the heading that its author wrote it under, or its row is reported.

**Fix.** A comment is the header only if no other header precedes its first record. Each header starts a section. `x` and `y` are fallback names, and a file in which they contradict
`position` is rejected. `ShortRowDetector` skips a short row whose values fit later columns of the widest rows better than their own.

**Failed attempt.** Typing a value by its first characters took a date for a number, and skipped the valid rows of an existing test's element file.
Counting unused trailing fields as evidence of a shift skipped 15 of 90 valid short rows in OMM files of two or four sets.

**Regressions of the first fix**, found by an independent model tester:

| Symptom | Cause | Fix |
|---|---|---|
| A row of labels below the header replaced it, and minimums became 0 | Any row with names of both axes started a section | Directly after a header, a row does so only if it moves or only adds columns. A later header that lacks a column is reported |
| One optional last field made all rows without it unusable | A row was skipped if its last value had the type of a later column | An omitted last field is the default, and a shift needs evidence from the values |
| Below `# name,lat,lon`, the value `location` became the header | Any other row outranked a comment | A record of the comment's table is no header |

**Cost.** A row that lacks an inner field is read shifted if only one number moves, or if most rows are short. The file does not distinguish it from a row
that omits its last field.

**Tests.** `Tables/UserFileTest`, `InputAmbiguityTest.RejectionNamesTheAmbiguity`.

## A distant short row

Another model tester found that `Singapore,1.3,103.8` was skipped below European rows with minimums, because both numbers were nearer to the
next columns' values. A fraction in a column with fractions is now no evidence of a shift to a column of integers. Rejecting each shift that empties
a coordinate would misread rows that lack one. A distant short row with an integer longitude, or below fractional minimums, is still skipped and
reported. A row with the only fractional minimum and no latitude is read shifted. Tests: `distant_row_omits_the_last_field`, `omitted_latitude`.
