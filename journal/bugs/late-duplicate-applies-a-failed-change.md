# A late duplicate applied a change that had failed

- **Cause.** A callee forgets a call 1.5 s after its last datagram, and an error such as 429 leaves no outcome under the idempotency key. A later duplicate was executed again, and could succeed.
- **Options.** Committing errors would add a log entry per throttled change, in an overload. A deadline in the request would depend on two clocks.
- **Fix.** The request names the callee's latest execution that the caller knew. The callee rejects it if that is from another incarnation, or precedes a call of this caller that it has forgotten.
  The agent takes a rejection for an unknown outcome, and repeats the change. Older programs ignore the field.
- **Test.** `EndpointTest.LateDuplicateOfAnAtMostOnceCallIsNotExecuted`.
