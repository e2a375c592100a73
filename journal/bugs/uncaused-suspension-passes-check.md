# `check` passed runs in which minimums were suspended without a cause

**Found by** an independent model tester. In four scenarios without a fault, rain or a move, acknowledged minimums were suspended for 13 s to the end of the run, and `check` passed most of them.

**Cause.** A suspension was a violation only beside spare capacity. An oversold area has none, and the test of overadmission ignores link limits and whole units.

**Missing rule.** No admitted minimum is suspended without a cause in its own area at that time.

**Fix.** The counter `uncaused_suspension`. [checker-rules.md](../../docs/checker-rules.md#causes-of-a-suspension) lists the causes. Each minimum's own causes mark the access nodes on which it holds units, and those marks
explain the suspensions of everybody who has a signal from such a node. Marks on beams would miss chains of preemptions and feeder links.

With the new checker and the unchanged product, all four scenarios fail on real processes: large single-link minimums (4 violations), a lowered downlink minimum (1), oversold feeder links (1) and weak terminals (7).

**What failed.** At first, first units and lags explained a suspension for as long as they recurred. The weak terminals' area is oversold, so its users keep losing links and claiming first units: only the first 0.9 s of suspensions of 23 s counted.
Both causes now explain only the first 5 s of a suspension.

**What it found.** Of 269 stored tests of the fault search, two failed, both through an [early acknowledgement](acknowledgement-precedes-gateway-lease.md).

**Limits.** A fault or a fade of any size is a cause, and a change of the network stays one. The moves before a window are unknown, so a customer that was admitted earlier counts as moved. In a cluster of customers, the check is therefore
strong only in the window of the admissions. The Python checker lacks the counter.

**Tests.** `SuspensionTest` plants each cause, and a suspension just outside it. The older planted shortages have no cause, so their fixture leaves this counter out.
The search classes `contracts` and `contracts-single` draw the contracts that the other classes rarely have.

**First run on fresh seeds**, at 9f98af55, after the fixes of admission control. None of the failures is traced, and each is in `known_issues/test_failing_seeds.py`.

| Class and first seed | Runs | Refused a minimum | Failed |
|---|---|---|---|
| `contracts`, 16000000 | 840 | 830 | 2: `uncaused_suspension`, first for one epoch |
| `contracts-single`, 17000000 | 840 | 833 | 7: 4 `displaced_minimum`, 2 `suspended_after_failure`, and 1 `uncaused_suspension` of two epochs |
