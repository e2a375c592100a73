# A recovery took a redirected request for an admission

**Found by** an independent model tester. After a start from older logs, 10 of 20 refused terminals were admitted as best effort, and never repeated their request.

**Cause.** A region commits the same entry for a transferred admission and for a redirected request. The recovery counted both as admissions, and of two entries
with one sequence number it kept the first that it read. The missing invariant is that only an entry that admits a user shows an admission.

**Fix.** Of equal sequence numbers, a decision precedes a redirect. A terminal whose last entry is a redirect is `requesting`, and bound to that region.

**Test.** `OlderDiskTest.ARedirectedRequestIsNoAdmission`.
