# Bent pipes waited 5.9 s for the only gateway that they saw

**Found by** an independent model tester, as `unserved_minimum` after one gateway's failure.

**Cause.** A cell that reaches every gateway left one only if another had four times its room. The bent pipes therefore lacked standby capacity, and after the failure the cell left by a sixteenth of the room elsewhere per request.

**Fix.** Floors leave every gateway with partial standby capacity while another has it in full, so the cell has left before the failure. Floors move only in networks in which a satellite is a bent pipe.

**Tests.** The regression `cell_fills_the_gateway_of_bent_pipes`. It also passes with half the time limit.

**Cost.** None measured.
