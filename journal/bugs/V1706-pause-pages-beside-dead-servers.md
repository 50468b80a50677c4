# V1706: a site's pause pages if two servers died long before

**Status:** open

**Found by** a model that tested the fix of L842 on the real programs. That fix caused it.

**How it showed.** Two of five servers were killed in turn. After 1.7 s the site paused for 0.15 s, and `RanpoolLossNotRuledOut` fired until it was accepted. No block was lost.

**Cause.** Only the roll's servers can vouch for a pause, and a silent server stays in the roll until it is removed.

**Fix.** None was tried, for lack of time. A server could leave the roll once its lease has surely ended. The fix of L842 stays, since a hidden loss is worse than a needless page.

**Test.** `faults.site_pauses_long_after_two_servers_died` is marked.
