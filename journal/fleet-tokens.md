# Tokens of fleets, and the end of a run

**Problem.** A customer could see its terminals only with a token that shows every other customer too.

| Option | Result |
|---|---|
| Tokens in the registry | Each can be revoked alone, but every request would need a linearizable read, or a cache that outlives a revocation. A customer would lose its dashboard with the registry's quorum |
| Tokens in a file on each machine | The operator would copy it after each new customer |
| A fleet and an expiry, signed with the read-only token | Chosen. Nothing is stored, and `rotate-token --read-only` revokes them. The price is that it revokes all of them |

The router refuses such a token unless the route opts in, and a test sends it to every other operation of `openapi.yaml`, so a new route is closed by default.
Three paths would have leaked: a lookup by name has no fleet filter, a 404 said "was deleted" for another fleet's terminal, and the event with which a terminal leaves a fleet has its new name and position.

**The verdict.** The server of a `run` ended before the check began, so an open page showed a connection error. Keeping the process alive afterwards would break scripts that wait for its exit status.
Polling fails in a hidden tab, whose timers are throttled. The page now keeps one request open, which the server answers when the check begins and ends. The exit waits at most 1.5 s, and only if a client saw the check begin.
