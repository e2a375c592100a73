# `capacity` overrode `arrival_s`, and offered minimums that customers had raised

**Found by** an independent model tester. For a town that arrives before the visitors that precede it in the file, `capacity` admitted 0 and a run 383. Beside a town that raises its minimums at 6 s, it offered 230 where 35 fit.

**Cause.** [The rule for existing customers](capacity-offers-what-customers-hold.md) moved their arrivals before the chosen population's, also if that had an `arrival_s`. It did not move their service changes.

**Fix.** No time is moved. If the chosen population has no `arrival_s`, each replay first submits the arrivals and changes of the populations before it, and the command says so. Otherwise the order is that of a run.
A `PopulationSpec` does not distinguish a missing `arrival_s` from 0, and it is a stored format, so the command looks the key up in the file.

**What failed.** With two independent phases, the customers' refused requests no longer competed in later retries, and `capacity` was 45 instead of 20.

**Test.** `test_capacity_uses_an_explicit_arrival` and `test_capacity_excludes_minimums_that_existing_customers_raise`.

**Cost.** With an explicit `arrival_s` before that of the customers, the population is offered their capacity, as in a run.
