# HTTP API, external terminals and live measures

All timings are from a shared 32-core machine with a load average of 75 to 150, so they show ratios
at best. Route times are medians of four requests in one run. Runs were not alternated unless stated.

## The HTTP libraries are in a module

Every node executes the launcher's program. Debian has cpp-httplib only as a shared library, which
needs OpenSSL, zlib and Brotli. `LD_PRELOAD` stood in for linking it and prometheus-cpp; the two
variants ran alternately, three times each.

| | Private dirty memory of the median access node | CPU time of `skylease --version` |
|---|---|---|
| Linked | 1,580 KiB | 16.1 to 16.7 ms |
| `dlopen` in the launcher (chosen) | 964 to 972 KiB | 8.8 to 10.5 ms |

Over 1,450 processes, linking would cost about 860 MiB. The price of the module is a second file to
install. A separate server process was not built: it would need a second protocol to the launcher.

http-server.md describes the server that replaced cpp-httplib.

## External terminals

The checker derives every user from the seed, and a terminal that an application moves is not
derivable. Its host now records its position and terms, and both host and checker add those records
to their `World`. No check has a special case for such a user. Three restrictions follow:

- A position has the history's resolution and starts at an epoch boundary, so both sides compute the
  same channel.
- It must be in the population's area. The alternative was to teach the checker which satellites were
  not started; then a terminal could stand under a satellite and get nothing, and no promise would break.
- One identifier has one set of terms, because the checker holds a user to one minimum.

Jumps seemed likely to need a speed limit or an exemption from the 2 s promise. They need neither: in
simulation, 20 terminals that jump about every 3 s within 30 degrees of longitude of a point, across
three regions, keep all promises.

## Live availability and restore times

Terminals count their own service at each review, and hosts keep 300 s of totals, so the plots are
complete although nothing polls while nobody watches. The meter was wrong three times:

| Symptom | Cause | After the fix |
|---|---|---|
| 100% and no restore in the demo, while `explain` showed an outage | A fade is found and repaired within the epoch that it ruins, and only later epochs counted | Within 10% of the checker's lost epochs |
| 5 of the checker's 25 restores after satellites died; 11 of 62 lost epochs | The same, for an overdue map | Restores within 10%; 36 of 62 epochs |
| A steady 99.956% at full size | Terminals without any access node in range counted | 100% between faults |

The remaining difference is the time before a dead node's next map is due, which no terminal can
observe. The live figure is therefore optimistic during node failures.

## The slowest routes

At full size, `/metrics` took 261 ms and `/v1/access-nodes` 182 ms, because both fetched a map of some
35 named metrics from each of 1,312 access nodes. Other reads took 2 to 22 ms.

- The map now has its own query for 17 integers. In one run with 1,212 access nodes it took 74 ms,
  while `/metrics` took 303 ms. Beside an open dashboard, whose cache it shares, it takes 7 ms.
- Answers are moved instead of copied. `/metrics` took 131 ms in the next full-size run; the load
  varied too much to attribute that gain.

The first injected `leader:` selector of a population of 1.1 million takes 493 ms, because it locates
every user; the second takes 3 ms. It is unchanged: sampling could pick another region, and threads
would take the nodes' cores at the moment of a fault.

With software rendering at full size, the page drew 26 frames/s at rest and 14 while zooming. It now
skips frames in which satellites move under 0.05 pixels, and during a gesture it transforms the last
image of the coastlines. Two browsers at once then drew 51 to 53 and 36 to 38 frames/s.
