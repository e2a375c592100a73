# Some forms of time kept a route's outliers

**Found by** an independent model tester.
Unix times in milliseconds kept a 4,200 km outlier, dates such as 07/09/2019 counted as absent, and `2023-366` was 2023-01-01.

**Cause.** Every number was seconds, an unreadable time was dropped silently, and the date library wraps a day of the year.

**Missing invariant.** A time is read as it was meant, or reported.

**Fix.** Numbers above 10^11 are finer Unix units or compact dates. Ambiguous dates are used if both orders give the same intervals, and otherwise reject the
file. Other unreadable times get a warning. A day of the year must survive formatting.

**Cost.** None.

**Tests.** `InputAmbiguityTest.OutlierIsFoundWithEveryFormOfTime`, `DayOfYearMustExist`, `RejectionNamesTheAmbiguity`.
