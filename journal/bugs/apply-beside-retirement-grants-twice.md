# `apply` beside a join or a retirement granted units twice

**Found by** an independent model tester, without a fault. `apply --cells` and `retire-host` on two machines both exited with 0. Some new cells ran on two machines and gave the same units to different
customers, in 8 of 12 runs. Others ran nowhere.

**Cause.** The layout and the network together place a node. A network's proposal was conditional only on the network's version, so it could commit after a layout that its machine did not have yet.
That machine merged its own value at once, started the cells by the old layout, and never revised a node's endpoint.

**Missing invariants.** A change commits only against all parts that it was computed from. A launcher runs exactly the nodes that its specification places on it.

**Fix.**

- Every proposal has both versions as its base, so each cache holds a pair of parts that the registry had at one time. `apply` repeats its forecast and its change after a conflict. Before, a second `apply` was refused.
- A launcher whose next specification places a known node elsewhere restarts its nodes, as for a change that a recovery has replaced. That remains possible after `recover` or `restore`, when a machine returns with a layout that the registry has lost.
- A registry imports the layout before the network. In the other order, machines briefly had the same mixed pair.

| Proposal | Computed from | Condition | After a conflict | Before |
|---|---|---|---|---|
| `apply` | Network, layout | Both versions | The command starts again | Only the network |
| `move`, `split` | Network, layout | The change's index and the network's version when it was prepared; then both versions | Prepared again | The network of the preparation was not compared without `--to` |
| `retire-host`, `up --join` | The same, and the count of terminal hosts | The same. A join with that role waits until all machines have one count | Prepared again | Correct |
| Automatic split, activation, removal of replicas | Layout, statuses | All three versions | The next action is computed anew | Correct |
| Key phase | Layout, keys, statuses | All three versions | The same | Correct |
| Import of a cache | A committed part | A higher version | Not needed | Network first |
| `[[changes]]`, `--customer-hosts`, `drain`, `restart`, `replace`, `recover` | They propose nothing | | | |

**Tests.** `OverlappingCommandSearchTest` starts pairs of `apply`, join, `retire-host`, `move`, `split` and the replacement of a machine's disks in the same instant. All searches of the specification now compare
each node's machine among all caches. The mutation `network_depends_on_layout` restores the old condition. The placement showed that in only 2 of 12 seeds, so the search also requires that no commit lies between a change and the parts that it read, which shows it in all 12. `test_concurrent_commands.py` has `test_concurrent_network_changes_all_take_effect` and
`test_launcher_follows_a_layout_that_moves_added_nodes`, which fail on the old program.

**Cost.** A conflict repeats the forecast. After a recovery that imports such a layout, each machine that had placed the nodes otherwise restarts its nodes, and until then a node can run twice.
