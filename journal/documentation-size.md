# Size of the documentation

**Problem.** The target for `docs/` is 20,000 words. A first pass left 33,089 by `cat docs/*.md | wc -w`, which also counts table borders.

| Step of the second pass | Words afterwards |
|---|---|
| Design pages keep ideas, invariants, reasons and limits, and leave constants and special cases to the code | 30,400 |
| Repeated sections of reference pages are merged | 29,900 |

**The target is missed.** Most of the remainder defines keys, columns, formats and procedures, and tighter wording gained little there.

**Rejected.** Replacing the definitions of `docs/report.md` with links: the checker's headers refer to that page and do not repeat them,
and readers need every exemption to judge a verdict.
