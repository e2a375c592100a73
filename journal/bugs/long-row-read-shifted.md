# A row with too many fields was read shifted

**Found by** an independent model tester. Before an empty last column, an unquoted `1,500` gave a minimum of 1 kbit/s, and `Rua Augusta, 12` a latitude of 12.

**Cause.** Empty excess fields always counted as trailing delimiters. The missing invariant is that trailing delimiters are a property of the table, not of one row.

**Fix.** A long row is skipped and reported unless no record is shorter, or the last column is required and so cannot be the empty field.

**Failed attempt.** While long rows still contributed to the columns' value ranges, a valid short row beside them was skipped as shifted.
A majority rule was not tried, because it misreads a file in which most rates have a thousands separator.

**Cost.** If only some records end with a delimiter, and the last column is optional, those are skipped with a message.

**Tests.** `Tables/UserFileTest`: `thousands_separator_before_empty_field`, `delimiter_in_most_addresses`, `delimiter_after_every_record`.

## Rows with two readings had no message

**Found by** the same tester. `B,42.1,-8.3,2000` below `min_rate_kbps,max_rate_kbps` can lack either rate. A file in which every record has an unquoted
delimiter and an empty last field equals one with trailing delimiters. Both were read without a message.

**Fix.** No rule can choose the author's reading, and skipping such rows would break documented spellings. They keep their documented reading, and a warning names
the ambiguity, the first line and the number of records. `apply` prints it too. A short row gets none if its types allow no shift of a used field.

row-readings.md replaced both rules.

**Tests.** `InputAmbiguityTest.RowWithTwoReadingsGetsAWarning`, `RowWithOneReadingGetsNoWarning`, `AmbiguousRowOfAGroundCellGetsAWarning`.
