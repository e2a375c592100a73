# Deleted terminals were never freed

**Found by** an independent model tester. After 200,000 creations and deletions, the hosts had grown by 250 MiB, and visited every deleted terminal at each rotation of the history.

**Cause.** A deletion only set a flag. The missing invariant is that only a terminal with work left has a protocol and radio state.

**Fix.** A customer's state is allocated on its first use. Once a deleted customer is saved and has no admission, link or claim, the host replaces its state by a *tombstone*: its encoded
log rows. Snapshots, copies, listings and the reconciliation read the tombstone, and a recovery reloads the terminal from it. A late message finds an inactive terminal without a signal.

| Step | Growth |
|---|---|
| Tombstones | 76 MiB |
| A fixed `M_MMAP_THRESHOLD`, so that the buffers of snapshots are returned | 47 MiB |
| A trim of the heap after many deletions | 37 to 42 MiB |

**Cost.** One more indirection for each access to a customer's terminal. Generated users and pools stay contiguous, and are not freed.

**What remains.** A tombstone and the dense tables take about 160 bytes, so about 160 MB once a host has used all its identifiers. A restart loads every deleted terminal in full, until it has read all regions.

**Tests.** `DeletedTerminalTest`.

**Noise in the test.** Over 40,000 deletions its figure varied from 139 to 294 bytes, against a limit of 256, also at ef17624. Another trim 3 s after the last deletion changed nothing (171 to 262). The measured
pass now has 120,000 deletions and the same limit, and gives 176 to 196.

**Usage accounts.** With service records, 200,000 admitted and deleted customers left 68 to 76 MiB instead of 49. An account closed only in its turn, and the turns per epoch fell with the number of accounts, so tens of thousands
lay between the rows that stay. A later trim returned nothing. A released terminal's account now closes within 3 s, which leaves 56 MiB (one run), and its records are complete as early:
`UsageOfManyCustomersTest.RecordsAreCompleteFiveSecondsAfterADeletion`.
