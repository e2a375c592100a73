# User lists lost names, minimums or rows

**Found by** an independent model tester.
`columns` with only indexes made every customer best effort, and so did a `route` column. An empty `weight` under a filter, or a first row
with only a `location`, was skipped. One unusable row, or an empty `min_rate_kbps` column, turned the users into anonymous places. `city` outranked `customer`.

**Cause.** Indexes disabled the header. Whether a file lists users was derived from the values of the rows that remained, at two different stages.

**Missing invariant.** What a file is follows from its columns and all its records, and is decided once.

**Fix.** With indexes, the row before the first record that names the most columns is the header. `read_site_source` decides once whether the points are users,
from the columns and a record count that includes unusable records. Routes warn of an unused `min_rate_kbps`.

**Cost.** None.

**Tests.** `Tables/UserFileTest`, `InputAmbiguityTest.WarnsAboutUnusedFieldsOfRoutes`.
