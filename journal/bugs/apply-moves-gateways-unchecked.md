# `apply --gateways` was not forecast

**Found by** an independent model tester. With bent pipes, a file with the wrong sign of the longitudes gave exit status 0 and no losses. Then 0 of 30 minimums were served.

**Cause.** `apply` skipped the forecast unless satellites or cells differed. That shortcut predates bent pipes, whose coverage depends on the gateways.

**Fix.** It forecasts whenever the satellites, cells or gateways differ. While a ledger cannot be read, it used to refuse only retirements. It now also refuses moves of gateways and new orbits from `--shells`.

**Test.** `test_apply_refuses_to_move_the_gateways_of_bent_pipes_away`.

**Cost.** `apply --gateways` takes as long as any other `apply`.
