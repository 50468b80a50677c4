# W8104: a block with no ACK comes in doubt at a site that kept its users

**Status:** mended

**Found by** three [checks of the clients' record](../record-check.md). A model that tested 0.8.0 then showed two ways to it. [W8105](W8105-given-up-block-of-an-unrecorded-run.md) is a third.

**How it showed.** A site crashed with attempts on the air, and its MAC then released those users. In four crashes, 14 blocks with no ACK came as recovered, after their users' settled ends. If a server had been drained while the site was down, 3 came by `deliver_in_doubt`.

**Cause.** A give-up spoke for the run's forebears ([W2401](W2401-given-up-block-comes-in-doubt.md)), and a Leave did not. And the drain withdrew the site's warrant, which took the last word from a run whose memory was whole. So the user became an orphan.

**Fix.** A Leave lists the forebears' copies by the same code and under the same conditions as a give-up. A run keeps the last word under a withdrawn warrant, if no later one was issued, every unsettled run had it, and neither an adoption nor a replacement ended it.

**Test.** `upper.GiveUp.ByALeave*`.

**Cost.** One more entry of the ledger for each user that had a block open at the crash and leaves without sending it.

**Rejected.** To ignore a Leave until the run has a warrant again: a removed site never gets one. To let the user's own warrant give the last word then, as a held one does: a withdrawal may mean that two memories had it.

**What is left.** After a clean stop the host keeps no age for the site's memory, so no later run can speak for the stopped one. A copy of that one with no ACK still comes as recovered and in doubt.
