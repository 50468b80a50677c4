# L409: a drain, or a call back into service, hides an earlier loss

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** In one play the upper node was paused while a site and both holders lost power, and a holder was drained afterwards. In another it was cut off while a drained server was added, served and rebooted. In a third that server rebooted without etcd, and served though it was drained. Each time the users ended as settled, with no page.

**Cause.** The map says of no boot that it drained or returned. The upper node took the boot that it had heard within 500 ms, by its own ticks.

**Fix.** That guess is gone. A drain counts only for the boot that tells of it itself, and only until the map calls the server back. A later boot takes its place only if the site could not have used any in between, because its [warrant](../warrants.md) was withdrawn first. It does not if another drain may have handed it blocks before it was heard. Otherwise the server counts as restarted, until [W411](W411-restarts-page-for-no-loss.md)'s census clears it. A drained server that starts with no store serves nobody.

**Test.** `upper.Alarm.ADrainThatOnlyTheMapTellsOfMayBeOfALaterBoot`, and the two after it.

**Cost.** A crashed site that is away for 20 ms while one of its servers drains needs its upper node and the store to serve again.

**Tried.** Withdrawing the warrant of any site that the upper node does not hear. That stopped a site that was only cut from it, so the servers are now asked first.
