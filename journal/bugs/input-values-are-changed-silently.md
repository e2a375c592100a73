# Values of input files were dropped or changed without a message

**Found by** independent model testers, and the last row by a model's reading of [this note](hemisphere-ignored-beside-a-position.md).

**Missing rule.** A value that a file states is used as written, or is refused by name.

| Input | Result | Cause | Now |
|---|---|---|---|
| A list of users with a matching `count` | Scattered by up to 20 km | Only one of two branches reset `spread_km` | `add_users` does |
| `min_uplink_kbps` with `min_rate_share` | Also 256 kbit/s of downlink | The share kept the downlink's default | It is 0, as documented |
| `"uplink": {"min_rate_kbps": 500}` | A downlink minimum | An object's key was no part of its members' names | It is, if it names the uplink |
| A rate two levels deep, in an array, or beside `geometry` | Best effort | Such members never reached the test for unused rates | Rejected. Without `properties`, a feature's own members are read |
| A repeated JSON key | The earlier user vanished | The parser overwrote it | Rejected, unless the values are equal or it is a comment |
| A listed maximum below the population's minimum | Raised | Resolved for the minimum on purpose | Rejected, with the user's name |
| `Range (NM)`, `Capacity (Gb)` | Dropped | The test for unused fields knew only supported units | Rejected |
| `lat_min`, `lat_sec` | Dropped | Not recognised | Rejected, unless `lat_max` shows a bounding box |
| `Southern`, `W.`, `Sud` as a hemisphere | North and east | Unknown words were ignored | The first two are read. Others skip their record, except below the headings `NS` and `EW` |
| `33.9 N` beside the hemisphere `S` | South | Only the sign was compared | Skipped |

**Wrong at first.** Every member of an `uplink` object got the prefix, so `uplink_station` lost its coordinates. A second model tester found that. Only rates get it now.

**Not fixed.** `C,1.3,100` below `name,lat,lon,min_rate_kbps` is a position, even if its author left out the latitude. It has the form of every valid row that omits an empty last field, so refusing it would refuse those. See [row-readings](../row-readings.md).

**Cost.** Some files that loaded now need `columns.ignored`. A JSON document that is one record or an object of records, and has arrays of objects, is parsed twice.

**Tests.** Five cases of `QuantityColumnsTest`, and `hemisphere_words` of `UserFileTest`.
