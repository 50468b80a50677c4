# W7300: an accepted page returns for a moment

**Status:** mended

**Found by** a fault test that failed once on a busy host.

**How it showed.** A page was accepted while its upper node was stopped. The next life raised `runs_in_doubt` again for a quarter of a second.

**Cause.** [The inquiry](../inquiry.md) found no proof for the runs in doubt. The node then took the operator's word, which settled them, and still raised the inquiry's page.

**Fix.** The inquiry's doubt is judged again when the page is due. There is none if the site's answer, or the store, covers the runs that are still unsettled.

**Test.** `upper.Backup.APageThatWasAcceptedWhileTheNodeWasDownDoesNotReturn`.

**Cost.** None.
