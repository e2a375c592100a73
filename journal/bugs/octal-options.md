# A leading zero made an option octal

**Found by** an independent model tester.
`explain --user 0042` explained user 34, and `--seed 010` ran seed 8.

**Cause.** CLI11 converts integers with base 0.

**Missing invariant.** Digits on the command line are decimal.

**Fix.** `main` adds a transform that removes leading zeros to every integer option of every command.

**Cost.** None.

**Tests.** `test_integer_options_are_decimal`.
