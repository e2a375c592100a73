# Table rows were read with the wrong columns

**Found by** an independent model tester.
A comment that mentioned "latitude, longitude" became the header. Rows after a second header kept the first one's order. A row without one field
was read shifted. `x` and `y` outranked `Latitude (°N)` and `position`.

**Cause.** The first row with matching names fixed the layout of the whole file, only excess fields were checked, and any exact name beat a qualified one.

**Missing invariant.** A value is read under the heading that its author wrote it under, or its row is reported.

**Fix.** A comment is the header only if no other row is. Each header starts a section. `x` and `y` are fallback names, and a file in which they contradict
`position` is rejected. A short row is skipped if its last value has the type of a later column.

**Failed attempt.** Typing a value by its first characters took a date for a number, and skipped the valid rows of an existing test's element file.

**Cost.** A row that omits a last number which other rows have is now skipped with a message, although its author can have meant it so.

**Tests.** `Tables/UserFileTest`, `InputAmbiguityTest.RejectionNamesTheAmbiguity`.
