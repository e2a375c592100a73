# `check --json` printed one document per window

**Found by** an independent model tester, whose JSON parser rejected the output for a state directory.

**Cause and fix.** Each window printed its own report. The command now prints `report.json`, as its help says, which has them all under `windows`.
The first fix kept the last window's counters at the top level, so an independent model reviewer got 0 violations for a failed history. They are now sums.

**Test.** `test_export_explain_and_reports_cover_every_window` parses the output of two windows as one document.
