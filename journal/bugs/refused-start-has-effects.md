# A refused `up` or `apply` had lasting effects

Found by an independent model tester. A refused `--customer-hosts 600` prevented every later start. A refused `apply` made all later
changes exceed the open-file limit. A refused `--join` had already moved a replica to its machine.

**Cause.** Each stored, counted or committed before its last check.

**Missing invariant.** A refused command has no effect.

**Fix.** A refused start stores the previous scenario again. Sockets are counted once they are bound. A join first checks its HTTP options and its launcher's port.

**Tests.** `test_refused_commands.py`.
