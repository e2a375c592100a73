# The dashboard misread names, tokens and rates

**Found by** an independent model tester. The missing invariant is that different values stay different between the user and the API.

| Symptom | Cause | Fix |
|---|---|---|
| A name in double quotes or with outer spaces was absent, or opened another customer | The search removed both | Only digits are unquoted, and the exact text is tried first |
| A token that is not ASCII got "cannot be reached" | `fetch` throws as for a failed connection | It is reported as wrong |
| 1.25 and 1.34 Mbit/s both read 1.3 | Rounding | Rates are exact |
| `up` printed no token link on a terminal | `isatty` ran in the launcher, whose output is a pipe | It runs before the fork |

**Tests.** tests/end_to_end/test_dashboard_changes.py, `test_up_prints_the_token_only_on_a_terminal`.
