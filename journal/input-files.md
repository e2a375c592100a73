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
