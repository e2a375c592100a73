# An isolated machine answered 404 for confirmed terminals, and its streams froze

**Found by** an independent model tester, with a partition of three machines.

**Causes.** Only `GET` of an absent user treated a stale cache as inconclusive. `/grants`, and the test of a token's fleet, did not. A stream looked at `is_stale` only in changed states, and an isolated host has none.

**Fix.** A stale row proves only a deletion; otherwise the answer is 503, with the same text for an absent terminal and for one of another fleet. Becoming stale or current is now a change: `/grants` gets a state for it, and `/v1/events` lists the host's terminals again.
If the machine reaches the registry and only the host is stale, `/v1/events` reads the registry. A stream without any terminal to mark ends with an error after 1 s.

**Rejected.** Ending every stale stream. Links and suspensions would be invisible for as long as the registry is down, although service continues.

**Test.** `test_isolated_machine_marks_or_refuses_what_it_cannot_know`.

**Cost.** An outage of the registry that exceeds about 2 s repeats each terminal twice in each stream.
