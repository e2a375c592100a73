# Access nodes and gateways had no address randomization

**Found by** a model's reading of [node-cost](../node-cost.md#the-static-program). `skylease-node` parses datagrams from the network, and was linked at a fixed address to save memory.

**Fix.** It is linked with `-static-pie`.

**Cost.** Relocated pages are private. The mean anonymous memory of 49 access nodes rose from 196 to 276 KiB, in one run each. That would be 120 MiB for the 1,540 such processes of `zanthe`.

**Test.** `test_installed_launcher_runs_the_static_node_program`.
