# Skipping unusable records

## Problem

One `n/a`, bad checksum or AIS position of 91, 181 rejected a whole file (input-files.md chose that to expose a
wrong column). Other defects passed silently: SGP4-XP elements, a fix at 0, 0, an unrecognised weight column, and
a customer's own minimum.

## Decisions

- A defect of one record throws `RecordError`, which the loop over records turns into a skipped record.
  `InputError` remains for what concerns the file: an encoding, an ambiguous decimal mark, a limit.
- Skipping would hide swapped axes: only longitudes beyond 90 degrees would be listed, and the other rows would be
  wrong. Such a file is still rejected.
- Limits on records and on malformed lines bound time and memory, because every skipped line is stored.
- Routes: a fixed speed limit was rejected. The test track has a valid leg of 770 km/h, and a `time` column can be in
  days. The limit is relative to the route's own lower quartile. The median fails, as one outlier among four points
  makes two of three legs extreme. Points are not sorted by time, since `time` can be a duration in a timetable.
- A list of users is stored beside `places`, not as one population per row, which would cap it at 4,096. An older
  program would ignore its minimums, so the stored scenario has version 2.
- A TLE line whose spaces were collapsed is realigned only if every field has all of its digits: the checksum
  does not detect a lost 0.
- toml++ 3.3 has no limit on dotted keys, so a scan that knows strings and comments precedes it.

## What failed

- nlohmann-json's callback parser scans the parent array after each object. 100 MB of `[[{},{},...` had not
  finished after 9 minutes. A SAX handler refuses it in 3 s.
- 443 generated variants of 11 samples showed one silent misreading: `8.000` kbit/s in a file with semicolons and whole
  degrees became 8. It is now an error. They also showed that a `*` in a name removed that customer.
- The first outlier rule removed two real points from the public shipping lanes: spurs of 430 and 2,200 km that are
  drawn out and back. Those return to exactly the same point, which a moving receiver does not.
