# A row with too many fields was read shifted

**Found by** an independent model tester. Before an empty last column, an unquoted `1,500` gave a minimum of 1 kbit/s, and `Rua Augusta, 12` a latitude of 12.

**Cause.** Empty excess fields always counted as trailing delimiters. The missing invariant is that trailing delimiters are a property of the table, not of one row.

**Fix.** A long row is skipped and reported unless no record is shorter, or the last column is required and so cannot be the empty field.

**Failed attempt.** While long rows still contributed to the columns' value ranges, a valid short row beside them was skipped as shifted.
A majority rule was not tried, because it misreads a file in which most rates have a thousands separator.

**Cost.** If only some records end with a delimiter, and the last column is optional, those are skipped with a message.

**Open.** If every record has the same number of unquoted delimiters and an empty last column, the file equals one with trailing delimiters, and is read shifted.

**Tests.** `Tables/UserFileTest`: `thousands_separator_before_empty_field`, `delimiter_in_most_addresses`, `delimiter_after_every_record`.
`known_issues/test_ambiguous_rows.py` shows the open case, and those of short rows.
