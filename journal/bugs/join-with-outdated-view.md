# A joining or returning machine acted on its own outdated view

Found by an independent model tester. A join failed if the leader was on a joined machine. An empty machine never learned of joined ones. `--join` did
nothing on a machine that was retired while stopped. A joined machine ignored a raised `--customer-hosts`, and its leader those customers.

**Cause.** A launcher asked only the hosts of its scenario file, and only at its first start. Changes were sent only on request.

**Missing invariant.** A machine catches up by itself at every start, and a remaining difference is visible.

**Fix.** Every `up` first fetches the changes and the customer host count, from all hosts that it learns of, and only then decides whether to join.
A launcher also pushes changes to a host whose reply lacks them. Gossip carries digests of the network and the layout, and `status` names each difference.

**Tests.** `test_host_joins.py`.

**Cost.** A restart with `--host` waits 0.25 s for answers, or 0.5 s if no other machine runs.
