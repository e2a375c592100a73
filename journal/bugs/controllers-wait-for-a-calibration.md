# Restarted controllers ignored a confirmed gateway for up to 3 s

**Found by** the fault search: `unserved_minimum` in `--class clocks --seed 107`. Access nodes restarted, and then all gateways and
controllers. No region had a leader for 1.8 s after the controllers' restart, so the restarted access nodes granted no claim.

**Cause.** Access nodes that were confirmed, but still calibrating, confirmed the first gateway. Such a gateway marks its responses as
`provisional`, which confirms nobody. An access node then asks terminal hosts, but a controller cannot, so it waited for the
end of the access nodes' calibration.

**Missing invariant.** A controller that reaches a confirmed gateway can confirm its clock.

**Fix.** A confirmed gateway does not mark its responses to controllers as `provisional`. An unconfirmed one still does, so waiting confirms
no clock. Responses to access nodes, whose clocks decide about units, and to gateways are unchanged.

**Tests.** `ClusterTimeTest.GatewaysConfirmControllersWhileAccessNodesCalibrate` and `former_failures.clocks.107`.
Of `clocks` seeds 1 to 1,000, only 469 fails, with or without the fix: an access node withdraws a claimed grant (`known_issues/test_failing_seeds.py`).

**Cost.** A controller's time can be one more round trip away from a clock that kept running, until its own calibration corrects it.
