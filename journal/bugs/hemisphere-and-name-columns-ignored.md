# Hemisphere columns and `Customer Name` were ignored

**Found by** an independent model tester. Under `lat,N/S,lon,E/W` every user was north and east. Under `Customer Name,City` users were named after the city.

**Cause.** Neither heading was recognised, and other columns gave a valid but wrong value.

**Fix.** The fields `lat_hemisphere` and `lon_hemisphere` give the sign. Another letter, or `N` or `E` with a negative angle, makes the record unusable.
Other values are ignored, because `NS` and `EW` have other meanings too. For users, `site_name`, `station_name` and `customer_name` precede `city`.
Gateways and cells keep their names, to which scenarios refer.

**Cost.** Such files give other positions and names than before. Names that are not UTF-8 now need `encoding`.

**Tests.** `Tables/UserFileTest`: `hemisphere_columns`, `other_values_under_hemisphere_names`, `customer_name_outranks_city`.
