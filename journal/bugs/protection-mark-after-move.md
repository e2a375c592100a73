# A moved minimum kept its protection mark

- **Found by** an independent model tester. A minimum that moved under one satellite kept no reason, and with `require_protection` it got `no_capacity` and the lowest rank in an empty area.
- **Cause.** A review used only whether the forecast would admit the user, and a change without a higher minimum dropped the verdict's reason.
- **Invariant and fix.** The reason describes the user's current tile. Every move to another tile is reviewed, for capacity and protection separately, and every evaluated change stores its reason.
- **Cost.** Moves to an adjacent tile now need a verdict too.
- **Test.** `AdmissionAnswerTest.ProtectionMarkFollowsAMove`.
