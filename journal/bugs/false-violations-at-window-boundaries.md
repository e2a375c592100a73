# `check` reported `link_limit` and `overcommit` at the boundaries of windows

**Found by** an independent model tester. A history passed until retention made a window start at another segment.

**Cause.** A window's first rows restate the terms and a pending request, and its links and grants keep their earlier starts. Those were judged by the later rows.
At its end, open links counted against a limit that applied only afterwards.

**Missing invariant.** A window judges a row only by state that it has.

**Fix.** A restated limit applies 5 epochs after its row, a grant from before the window is left to the previous one, and no epoch after the end is judged.

**Tests.** `WindowBoundaryTest`, each with a true violation beside the false one.
