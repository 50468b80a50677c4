# L402: a site that is added again gets ACKs for users that have ended

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** A dead site was removed with `--force`, added and started with its state. Its blocks came after their users' settled ends. A blackout meanwhile lost 70 with no page.

**Cause.** A site that has crashed serves from its saved roll at once, and the ledger had no unsettled run.

**Fix.** The removal withdraws the site's [warrant](../warrants.md). It gets the next only in a new run, which first learns what became of each user.

**Test.** `custody.Warrants.ASiteThatIsAddedAgainGetsNoAckForItsEndedUsers`, and the two `faults.site_is_added_again_and_*`, whose servers have restarted too.
