# A cell with a wrong clock left minimums suspended (not reproduced)

The README lists this issue without a seed, a finder or a test: the only cell restarts with a wrong clock while all relays are held, and thousands of minimums stay suspended.

**Tried.** 170 simulated scenarios had offsets of 45 ms to 60 s in both directions, downtimes of 0.05 to 3 s, and holds of 1 to 17 s on gateways, access nodes or controllers.
None had an `unserved_minimum` as its first violation. 110 of them ran on 074e11e7, and 120 with the [longer timeouts of claims](distant-nodes-leave-minimums-suspended.md). Eight failed by `displaced_minimum`, in relay delays of up to 950 ms.

The issue stays listed, because nothing shows that it is fixed.
