# `capacity` ignored service changes, and misapplied layout changes

**Found by** an independent model tester.
After 1,000 users raised their minimums, `capacity` said that 2,500 more fit, and a run admitted 1,928. `validate` missed the gateways' shortage.
A scheduled split halved a cell's capacity. With gaps in coverage, `any_distribution` was below `same_distribution`.

**Cause.** Both commands read only the initial terms. `[[changes]]` were applied to the one merged region. Only one optimum counted uncovered users.

**Missing invariant.** A planning answer covers the requests that a run makes, and a relaxed optimum is never the lower one.

**Fix.** `list_requested_terms` gives both commands each user's schedule. `capacity` replays it under the controllers' `is_increase`, without layout changes, and
now answers 1,922. `validate` uses the peak. Both optima count uncovered users.

**Accuracy.** A report of an error of 4.2% did not repeat: 42 simulated runs without service changes were within 1.7%. Ten with changes were within 2.9%.
In two more, changes overloaded the area and left room for 39 and 98 users by the estimate, and for 34 and 15 in the runs.

**Defects of the first fix**, found by an independent model tester. A late increase of 1 kbit/s turned 1,605 admitted users into 2,400, because only the state
after the last request was evaluated, and another population had released capacity by then. A change that lowered the minimum and added protection was dropped as a
reduction, which gave 2,597 instead of 1,388. `is_increase` alone now selects the changes, and the population is evaluated before each peak ends too.

**Cost.** One more replay for each such peak, at most 8.

**Tests.** `test_planning_answers.py`, `InputAmbiguityTest.GatewaysCarryThePeakOfChangedMinimums`.
