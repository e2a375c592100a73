# Rows with another field count, and units of columns

## Problem

Three rounds of heuristics (bugs/table-columns-misread.md, bugs/long-row-read-shifted.md) compared a short row's values with the ranges of the
other rows. They still turned a minimum of 0 into 2 Mbit/s and 1.5 Mbit/s into 1 kbit/s, with a warning, and skipped the valid `C,1,104`.
Whether a row was used depended on its neighbours. `min_rate_mbps` and a cell's `range` were unknown names, and so gave defaults.

## Decision

A row is judged by itself and its header. `RowReadings` enumerates the ways in which the row can have come about: omitted columns for a short one,
unquoted and trailing delimiters for a long one. A way is possible if each used column gets a value of its type, and the coordinates are present.
The row is used only if every possible way gives the same used values. A dynamic program over (used column, fields consumed) does that in linear
time; runs of unused columns are one sliding window.

| Option | Why not |
|---|---|
| Skip every row with another count | Loses `A,41.1,-8.2` below `name,lat,lon,note`, which has one reading |
| Keep the conventional reading, with a warning | The wrong minimum is still sold |
| Accept trailing delimiters if every row has them | `1,500,` in every row looks the same |

The first version required the conventional reading to be possible too. A short row with `INCLINATION = n/a` was then reported for its field count
instead of its value. Now a value in its own column always passes, and the record's checks name it.

## Costs

- `A,41.1,-8.2,5` below `name,lat,lon,min_rate_kbps,note` is skipped, because the 5 can be the note. It was read before.
- `A,41.1,-8.2,5,` below `name,lat,lon,min_rate_kbps` is skipped, because it has the form of `Rua Augusta,12,42.1,8,`.
- `C,1.3,100` below that header is read as a position, even if its author left out the latitude. A row without a latitude is no record, so
  that is no second reading. The heuristic skipped it, and with it every valid row of that form.

## Units

A heading is a stem with a unit, and the value is converted when it is read. A stem without a unit is refused: OpenCelliD's `range` is in metres, and 300 is
a plausible number of kilometres too. Recognising that one export by its header was rejected as another guess. An unused heading that states a rate is
refused even beside `min_rate_kbps`, since it can be the maximum. `Mb/s` and `MBps` are refused, because names match without regard to case.

## Checks

481 generated variants of 12 small files (tables, JSON, GeoJSON and four element formats) showed no silent misread. Each changed result followed from a
value that was changed or removed on purpose. A unit inside a cell, as in `1800 m`, is still refused.

Reading 300,000 rows takes 1.5 to 2.5 s of CPU before and after, in three alternating runs on a loaded machine; converted rates added 7 to 47%.
For 30,000 GeoJSON features with differing properties, checking each unused name of each feature took 2.1 to 2.5 s instead of 1.1 to 1.4 s.
Checking each name once per file gives 0.9 to 1.4 s, as before.
