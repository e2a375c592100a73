# A short fade left idle users without a unit

**Found by** an independent model tester. A fade of 250 ms over a town of 40,000 gave about 22,000 `slow_restore` in valid runs without a fault.

**Cause.** A terminal measured its signal only in a review. The host needs longer than the fade to review 40,000 terminals, so it reached half of them when the signal had returned.
They never saw the drop, and started no recovery. The missing rule is that a terminal learns of every loss of signal, however late its review is.

**Fix.** `Radio::has_past_signal_loss` reports the losses of the last 2 s, as a modem's latch would. A review, and the end of a link, ask it for the time since the previous review.
The simulated radio keeps the deepest ended fade of each vehicle, and the start of the present one. Beyond the first 512, the recoveries use [turns](../mass-recovery.md).

**Result.** `benchmarks/overload/scenarios/short-fade.toml`, seed 7, on 2 cores, one run each: 28,690 `slow_restore` before and none after. The host's CPU time was 2.7 and 2.6 s.

**What failed.** The first version latched only fades that had ended. One user in 8,000 still failed: a rising satellite had returned while the fade lasted.

**Cost.** 12 bytes per vehicle or fixed user, plus padding.

**Open.** A weak signal that dips between two beams and returns, entirely within the delay of a review and without any change of the fade, is still not seen. No run has shown that.

**Tests.** `ShortFadeTest`, whose three fades of 50, 250 and 1,500 ms had 5,826, 4,857 and 68 violations before, and the regression `short_fade_outruns_the_host`.
