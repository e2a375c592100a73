# A recovered or restored ledger reverted acknowledged terms

**Found by** two independent model testers. After `recover` from an older log, or `restore` of several machines, customers silently returned to earlier terms.

**Cause.** A repeated request asks the ledger to keep its terms, because the terminal's disk can be old, and the terminal adopted any answer.
The missing invariant is that the newer of the two holds.

**Fix.** A terminal whose terms are known to be current ignores an acknowledgement with other terms, and requests its own as a change. They are current after
an acknowledgement in this process, or once the stored settings are verified. The first version required settings *newer* than their copy, and a tester showed
the bug again by recovering only the serving region.

**Cost.** An older directory now undoes a change of terms that was confirmed without a copy, even if a ledger has it.

**What remains.** A higher minimum is decided again, so it gets a later rank, which `check` reports, and can be refused.

**While the region of the copy is silent**, a restarted host used to adopt the ledger's older terms. It reads the ledger's entry before it sends a request, and now
keeps its own terms if that entry precedes its token.

**Tests.** `RevertedTermsTest` and `CopyOutageTest.TermsThatALedgerLostStayInForce`. The token tests acknowledged one sequence number with two priorities, and now request the priority that they expect.
