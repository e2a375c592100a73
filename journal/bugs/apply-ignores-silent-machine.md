# `apply` ignored silent machines

**Found by** the project's own records, and by an independent model tester.

| Case | Cause | Outcome |
|---|---|---|
| `apply --retire cell:port --cells FILE` put the new cell on a machine that was down. It exited with 0, and 0 of 10 minimums were then served | The forecast counted every node as running | Fixed. A change that takes paths away is also forecast without the access nodes of silent machines, and is refused if it then costs coverage or capacity |
| The nodes of a paused launcher keep serving with the old network | Only without bundles. With them, a paused launcher cuts its machine off, and it loads the network when it returns | Partly fixed. `apply` refuses while such a machine is silent, by the rule that a split has. New orbits alone still apply, because old ones get worse on every machine. A launcher can also pause after the check |
| The registry loses its quorum just after it appends the change, which then commits without its lead | See below | No fix. `apply` exits with 3, and says that the change can still take effect |

**Why a late commit cannot be voided.** A new leader that finds the entry in its log cannot tell whether its predecessor committed it. If it did, machines have loaded the change, and voiding it would give them another network than the rest.
A second, confirming entry after all machines have staged the change only moves the question to that entry. Nodes could stop once their launcher is silent for a lead time, but then grants would depend on the registry.

**Tests.** `test_apply_replaces_no_cell_with_one_on_a_stopped_machine`, `test_apply_refuses_while_nodes_serve_without_their_launcher`.

**Cost.** A second forecast while a machine is down. Without bundles, a stopped machine looks like a paused one, and needs `--force` or `retire-host`. Added nodes are still placed on a machine that is down, and start when it returns.
