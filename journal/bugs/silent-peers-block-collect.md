# Connections without a key blocked `--collect`

**Found by** the project's own records.

**How it showed.** With 48 silent connections to the collector, a machine's history did not arrive.

**Cause.** A connection kept one of the 16 slots for the whole timeout before it had shown a key.

**Fix.** While all slots are taken, the collector ends each connection that has sent no authentic greeting for 80 ms. It ends all such connections once it is done. A sender that is ended tries again.

**Test.** `HistoryTransferTest.SilentConnectionsDoNotBlockAHost`.
