# A move just before `down` blocked a customer's reports

**Found by** an independent model tester, as a regression of [the check of stored positions](outdated-host-reports-old-positions.md). After `up`, a
best-effort customer got no grant for as long as the region of its copy had no quorum, although its own region worked.

**Cause.** The ledger had another tile than the host, and the host took that as a sign that its disk was older. Here the ledger was older.

**Missing invariant.** One region's outage stops no service in another, unless that service could cost a minimum its rank or capacity.

**Fix.** Once the region of the copy has been silent for 2 s, a terminal reports if its ledger entry has no minimum. A minimum reports if its stored token
was issued before its last move: it asks for a token after each move, so the disk was written before any leader had answered that move.
Ledger entries have no epoch of their position, so the epochs of the two moves cannot be compared.

**Cost.** If the directory is outdated and the region of the copy is down as well, a best-effort load returns to its old tile until the terminal is rebuilt. So
does a minimum whose directory was copied between its move and the leader's answer.

**Test.** `CopyOutageTest.OutageOfTheCopiesRegionDelaysNoMoveThatTheLedgerLacks`.
