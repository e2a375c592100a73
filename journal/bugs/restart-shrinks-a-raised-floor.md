# A restarted terminal shrank the floor of its acknowledged minimum

**Found by** the fault search: `single` 9800023, with `displaced_minimum`.

**Trace.** The host crashed 12 ms after the acknowledgement of an increase from 512 to 1,536 kbit/s, before it had saved it. After the restart, the terminal took two thirds of its floor for surplus and gave them up.

**Missing rule.** Terms from a disk are no reason to reduce a floor while a higher minimum is requested.

**Fix.** Until the leader's answer, such a terminal sends no claim or release while its floors serve. If they fail, it claims what its saved token covers.

**Test.** `Change.RestartedTerminalKeepsTheFloorOfItsOpenIncrease`.

**Cost.** In that interval, the terminal keeps surplus floors and confirms no offered one.
