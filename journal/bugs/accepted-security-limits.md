# Limits of the security design that stay

**Found by** the project's own records. These were examined by reading the code, and none was changed.

| Limit | Who can use it | Why it stays |
|---|---|---|
| A released user's token is valid for up to 30 minutes | Only a holder of a terminal host's keys. An outside program cannot: its relay removes the claims of released users, and replaces every token | A claim must work on a node that has heard no leader for that long. A node would need a list of all releases from the leaders whose absence the token covers. A shorter lifetime ends minimums earlier in such an outage |
| Any controller or access node can sign a token | A holder of its keys | A signature in place of the 8-byte tag adds 56 bytes and a public-key operation to each claim of a failover. An access node can grant its own units in any case |
| The nodes of a machine share a Unix user | A process of that user | Separate users need a privileged launcher |
| No forward secrecy between nodes | A holder of the key file | It needs a handshake per pair before the first datagram, also in a failover |
| Bundles have no tag of their own | Anyone on the network | Each datagram in them has one, so a forged bundle achieves what forged datagrams do |
| A restarted node's replay filter relies on its clock | Anyone who has recorded traffic, after the clock was set back | The promises hold under replays, which the `replay` fault tests |
| One fleet token cannot be revoked alone | Its holder, until it expires or the read-only token is rotated | It needs [state that each request reads](../fleet-tokens.md) |

A cluster from a backup and its original can both grant the same units. [No input distinguishes](old-disk-after-recovery.md#a-restored-cluster-and-its-original) a running original from a destroyed one, so that has no fix inside the system.
