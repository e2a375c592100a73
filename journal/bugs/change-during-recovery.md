# A change during a host's recovery undid confirmed changes

**Found by** two independent model testers. After a start from an older directory, a change of the demand undid a confirmed move and revived a
deleted terminal. A deletion got 404 for a terminal that then returned, or leaked an admission that only the ledger had.

**Cause.** Only creation waited for the recovery. Any other command gave the outdated settings the newest revision. The missing invariant is that
a revision rises only on settings that are known to be current.

**Fix.** The host accepts a change once the region of the terminal's copy has no newer one, or once the terminal is rebuilt. Unknown
identifiers and new names wait for all regions. The API retries for 5 s, without the mutex of throttled changes, which is now one per host.
A deleted terminal releases an admission that it recovers.

**Cost.** After any restart of a host, changes get 503 while the region of their copy has no leader. Reads are not delayed, and can be outdated.

**Tests.** `OlderDiskTest`.
