# A minimum that needs two beams is refused in an almost empty area

- **Status:** fixed.
- **Found by** an independent model tester: beside 100 minimums of 64 kbit/s, most requests for 700 Mbit/s got `no_capacity`, although the quote said that they fit.
- **Cause.** The split took all free units of its best beam. The access node also reserves the failure headroom of other minimums there, and rejected it.
- **Fix.** A split leaves that headroom. If the beams allow, it leaves another 10% for the headroom of other regions, which the planner does not know.
- **Test.** `MinimumSplitTest.LeavesTheFailureHeadroomOfOtherMinimums`. In simulations, requests for 400 to 800 Mbit/s were all refused before, and are all admitted now.
- **Cost.** A split can take one more link.
