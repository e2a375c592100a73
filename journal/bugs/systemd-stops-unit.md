# systemd stopped the unit after one killed node

A model reviewer read this from the unit file. It was not reproduced.

**Cause.** The default `OOMPolicy` stops the unit, and the default start limit ends its restarts.

**Fix.** `OOMPolicy=continue`, `StartLimitIntervalSec=0` and `RestartSec=2`.

**Test.** None: the tests run without systemd.
