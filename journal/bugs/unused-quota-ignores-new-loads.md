# Unused quota admitted users after a neighbour had filled its beams

- **Found** by reading the code, while fixing concurrent border admissions.
- **Cause.** Foreign and moved loads wait in a backlog for the periodic work. Until then, requests used their tile's spare quota, which other regions do not know.
- **Invariant and fix.** Spare quota admits a minimum only after the nearby backlog that could change the answer has been reserved.
- **Cost.** One pass over the backlog per requesting tile after it has grown. Its time was not measured.
- **Test.** `CapacityForecast.UnusedQuotaAdmitsNobodyAfterANeighbourHasFilledItsBeams`, which admits 58 without the fix.
