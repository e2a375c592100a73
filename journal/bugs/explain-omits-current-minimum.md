# `explain` never stated a customer's current minimum

**Found by** an independent model tester: after an upgrade to 1,000 kbit/s, it said "best effort".

**Cause.** The header had the window's first terms, and rows omitted terms that equalled the last request.

**Fix.** The header has the last minimum, or that of `--at`. Every request and acknowledgement of a user with a minimum states it.

**Test.** `OutputTest.ExplanationStatesEachMinimumAndTheLastOne`.
