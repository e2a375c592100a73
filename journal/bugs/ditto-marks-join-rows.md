# Two ditto marks joined their rows

**Found by** an independent model tester. With `"` in the notes of two rows, the second row and those between them vanished without a message.

**Cause.** The marks have the syntax of one multiline field. The missing invariant is that a line that is a complete record is used or reported.

**Fix.** If at least two lines of a multiline row each have the row's number of fields and valid coordinates, its quote counts as open. As for a single mark,
the rows with a mark are skipped and reported, and those between them are read.

**Cost.** A row whose quoted note contains a complete record on a line of its own is skipped with a message, and that line is read as a record.

**Tests.** `Tables/UserFileTest`: `ditto_marks_in_last_column`, `ditto_marks_before_coordinates`, `multiline_field_with_numbers`.
