# Reading input files

## Problem

Six file formats (TLE, three of OMM, tables and GeoJSON) must give errors with a line, key and value, and
must not misread a file that a spreadsheet saved.

## Decision

Each format only extracts text fields into one `Record` type with a location. Range checks and messages
exist once, behind it. A malformed value stops the load, because skipping it would hide a wrong column
or a damaged download. A well-formed but unusable record is skipped and listed.

libcsv and nlohmann-json report no positions. libcsv is therefore fed one line at a time, and the JSON
parser's callback reads the stream's offset.

unusable-records.md later replaced the rule for malformed values, and the JSON callback.

## What failed

- CSV quoting on the GeoNames table. Line 7,335 of `cities15000.txt` has a field that starts with an
  unmatched quotation mark. The check for an unclosed field reported it; without that check the rest of
  the file would have been lost silently. GeoNames tables are now read without quoting.
- The first readers were run on 261 generated variants of six small samples. None crashed. They showed
  four defects, now fixed: a last row of totals was rejected only because its latitude exceeded 90; a row
  of units was rejected; `-5.6e-05` was rejected in a file with decimal commas; and a zone in another
  letter case became a second failure domain.
- Dates such as `08/11/2026` remain errors, because their order is ambiguous.

## Verification

For eight public element files with 11,429 sets, every position that `propagate` prints is within 1 m of
python3-sgp4's, and every other set is listed as skipped (`tests/end_to_end/test_input_files.py`).

## The Starlink run, before interference was modelled

This scenario uses 8,451 Starlink element sets of 7 October 2025, 36 KSAT ground stations, Natural
Earth's places and rail lines, and the sea lanes of `newzealandpaul/Shipping-Lanes` on GitHub. The
files are not bundled. Save it beside them as `starlink.toml`:

```toml
run = { duration_s = 30, warmup_s = 8 }
element_files = [{ path = "starlink.tle" }]
gateways = [{ path = "gateways.geojson" }]
faults = [
  { at_s = 10.03, action = "kill", target = "leader:places", duration_s = 4 },
  { at_s = 16.06, action = "kill", target = "busiest:places", duration_s = 4 },
  { at_s = 22.09, action = "kill", target = "gateway:Athens", duration_s = 4 },
]

[[populations]]
name = "places"
count = 240_000
path = "places.geojson"
min_rate_share = 0.05
arrival_s = [0, 5]

[[populations]]
name = "ships"
kind = "ship"
count = 30_000
vehicles = 1000
path = "shipping-lanes.geojson"
min_rate_share = 0.2
arrival_s = [0, 5]

[[populations]]
name = "trains"
kind = "train"
count = 30_000
vehicles = 300
path = "rail.geojson"
min_rate_share = 0.1
arrival_s = [0, 5]
```

```sh
skylease validate starlink.toml
skylease simulate starlink.toml --output out
```

The run starts at the median epoch of the element sets. The stations have no `zone`, so they are
clustered into 9. One place has no population and is listed as skipped.

| Result | |
|---|---|
| Admitted | 300,000 of 300,000, with 21,000 minimums |
| Violations; minimum-rate availability | 0; 100% |
| Longest unplanned restore | 0 ms for minimums, 240 ms for best effort |
| Traffic | 119 of 124 Gbit/s |
| Cost of `simulate`, on a shared 32-core machine | 184 core-seconds, 1.9 GiB |

`run` would start 7,580 processes, for which `validate` estimates 32 cores. It starts only satellites that
come near a user, so a `filter` on each population makes it small. With `filter = { lat_deg = [32, 36],
lon_deg = [-121, -115] }` and 1,500 users, 20 s took 236 processes, 0.3 cores and 618 MiB;
`tests/end_to_end/test_starlink.py` runs that.

## The resulting design

### Limits of a file

A file has at most 512 MiB of text or of users' names, 30 million lines, 500,000 element sets, 3 million site records, and 100,000 malformed element sets or lines that are not records.
A record has at most 16,384 table fields, or 5 million values or 64 levels of JSON. Markdown code fences are ignored. A scenario has at most 16 MiB.

### Element sets

A TLE can have name lines that are absent, plain or start with `0 `, Alpha-5 and space-padded catalogue numbers, no checksums, two-digit exponents, and pasted lines with `>` or collapsed spaces.
A set is also skipped if it is not for Earth, TEME and UTC, has ephemeris type 4 (SGP4-XP), gives a position over 300 km above its apogee, or has an unreadable `DECAY_DATE`.
Debris is recognised by `OBJECT_TYPE`, or by `DEB` or `R/B` in the name. A satellite's nearest set in any file decides: an older set never replaces an excluded one.

### Names of fields

[`make_site_columns`](../src/scenario/site_file.hpp) returns all recognised names, and the first of them that a file has applies. A name can add a unit or a year. `x` and `y` yield to any other name of an axis, and to a valid `position`;
if they give another valid position, the file is ambiguous. For users, `customer`, `site_name`, `station_name` and `customer_name` precede `city`. A negative angle with `N` or `E` is unusable.
A file is rejected if several positions, and over 5%, are valid only with their axes swapped. The position `41 8,61` is ambiguous. A population skips places without a positive weight, routes with fewer than two
distinct points, and the points of a file that has routes. In a list of users, `route` is ignored unless the population has another `count`, `vehicles` or `columns.route`, and `spread_km` defaults to 0.

In JSON, a record's own field comes first, and then coordinates in an object with a name of `position`. A nested `name` precedes an own `city`, `town` or `place` only in an object such as `site`.
If other nested objects disagree on a field that is used, the file is ambiguous. An array inside a record is not read.

### Position errors in routes

A *jump* is a leg that exceeds both 500 km/h and 20 times its route's typical speed, or without times 200 km and 20 times the typical
length. A point that the route jumps to and back from is skipped, as is 0, 0 between jumps. A route with times is split at any
other jump. A warning names the first unreadable time, and such points count as having none. Without times, a spur that returns to exactly the same point is kept.

### Tables

| Aspect | Accepted |
|---|---|
| Delimiter | Tab, semicolon, vertical bar or comma, with CSV quoting |
| Text | UTF-8; UTF-16 with a byte order mark; LF, CRLF or CR line ends |
| Header | The first row that names the required columns, within 100 lines; a comment only if no other header precedes its first record. None is needed if `columns` has only indexes. A later header applies to the rows after it, and is reported if it lacks a column. |
| Ignored rows | Empty rows and repetitions of the header |
| Skipped rows | Titles before the header, units or labels after it, comments that start with `# `, rows with an open quote or too many fields, and a last row labelled `Total` or `Sum` |
| Multiline fields | Up to 100 lines. If several of the lines are complete records, as between two ditto marks (`"`), the quote counts as open. |
| Short and long rows | Read only if missing last fields or trailing delimiters are the only explanation. The row is skipped if omitting inner fields, or joining fields at a delimiter, can also give valid coordinates and numbers, and changes a used value. Write a delimiter for each empty field. |
| Numbers | Separators between groups of three digits. The decimal mark is the one that the coordinates use, so `231.800` is 231,800 in a file with `41,15`. If they show none, such a number is an error unless the delimiter is a comma. |
