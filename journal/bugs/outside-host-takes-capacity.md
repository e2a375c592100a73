# An outside host took other customers' capacity

**Found by** the project's own records, which had three expected failures.

**How it showed.** A scripted program held its whole minimum on each of `max_links` floors, held shares on every access node in view, and stated a loss of 10 dB in clear sky.

**Cause.** An access node tests one claim against the token. The relay counted only the number of floors, and passed every value that decides how many units a rate takes.
The same mistake let a program claim at CQI 1 on a good channel, and claim units beyond its maximum rate.

**Fix.** The relay [limits](../outside-hosts.md#floors-across-nodes) all claimed links to `max_links`, and the sum of the floors to the minimum. A minimum's stated loss is at most the modelled one, and a stated demand or cap at most the maximum rate.
A claim more than two CQI steps below the modelled channel is raised, with the units for the same rate, and one without a signal is removed.

**What failed.** At first, best effort had that limit on its loss too. The example assumes 3 dB, so it rejected the planned modulations, and five of six best-effort terminals lacked their demand in 34 to 62% of 567 epochs.
Best effort may now state 4 dB more than the model. A full beam is shared by units, so that takes no more than a higher demand would. In the same run, six minimums and six best-effort terminals then lacked no epoch, and the relay released nothing.

**Tests.** `OutsideRelayTest` and `OutsideRelayWithTwoLinksTest`, with greedy and honest programs.

**Cost.** The modelled channel decides. Equipment whose real channel is over about 4 dB worse gets grants that it cannot decode, and must be sold as a terminal type with that loss.

**What remains.** A program can use the allowance of handovers for a fifth of the time, and the margin of two CQI steps always. It can keep a floor that it claimed in a fade at that CQI.
The maximum rate limits each claimed link, and not their sum. Within its terms it may state any demand, as any customer may through the API.
