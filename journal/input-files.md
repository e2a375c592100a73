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
