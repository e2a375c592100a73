# A first floor ends before its acknowledgement (open)

**Found by** the fault search: `contracts-single` 73000045, with `uncaused_suspension` before its fault.

**Trace.** A single-link minimum of 198 Mbit/s got its reserved floor in epoch 65, on a beam that left the user in epoch 67. The acknowledgement came in that epoch. Without a token, the terminal could not claim ahead,
and the next beam had 2,816 of the 6,080 units free. It was suspended for 3 epochs.

**Missing rule, not built.** A reservation must work until its terminal has had time to replace it.

**Test.** `known_failures/first_floor_ends_with_its_beam`.
