# A machine's name could block every start and change

**Found by** an independent model tester, in three cases.

- A lost machine's name vanished with it. No other machine could start, and after a `move`, no change applied.
- A machine joined under a name that only it resolved, with the same result.
- A replacement had the old name and a new address, and stayed cut off.

**Cause.** A name without an address was fatal unless its host was retired, and a node's endpoint was assigned once.

**Missing invariant.** Another machine's name is like its availability: it can fail and return, and no start or change depends on it.

**Fix.** After the first start, only a machine's own name must resolve. A name that ceases to resolve keeps its last address. Another thread resolves the names every 5 s, and the launcher gives its nodes a new address as it does a new network.
The launcher that proposes a join resolves the address first.

**Test.** `test_cluster_follows_the_name_of_a_replaced_machine`.

**Limits.** Hosts that share one address number their ports together, so all of their names must resolve at a start. A change of the specification still resolves names on the launcher's thread.
