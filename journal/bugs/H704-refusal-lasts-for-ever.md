# H704: one passing error ended a takeover for good

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** After a few seconds of EIO, a dead node's site had no delivery beside a healthy node.

**Cause.** A node tried again only when the site's turn or the map changed, which nobody was left to do.

**Fix.** It tries again by time. [The design](../failing-with-a-site.md) has the times. A new claim removes the files of claims that made no log, which would otherwise pile up.

**Test.** `Heirs.ADeadNodesSiteIsTakenOnceAnErrorHasPassed`, `Durable.PilesUpNoFilesWhileItsStartsFail` and `faults.takeover_goes_on_after_a_passing_error`.
