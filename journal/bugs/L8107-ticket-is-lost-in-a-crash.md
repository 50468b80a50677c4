# L8107: an upper node's crash loses the ticket for a site's pause

**Status:** mended

**Found by** a model that read the fix of [L842](L842-snapshot-of-a-sites-memory.md).

**How it showed.** In a unit test a site paused for 150 ms, while one server restarted and another died. The upper node crashed 60 ms later. Its next life raised no `RanpoolSiteVouchesAlone`.

**Cause.** The node waits 250 ms to judge a skip, by the roll that it had. It kept that only in memory, and the ledger's roll moved meanwhile.

**Fix.** The ledger's head says that a skip is unjudged, and whether a server has restarted beside it. That is written before the roll moves. The next life judges it, and counts that server as one that cannot vouch.

**Test.** `custody.OwnWord.RaisesATicketThoughTheUpperNodeCrashesAfterTheRollHasMoved`, and `RaisesNoneAfterSuchACrashIfOnlyOneServerHasRestarted`.

**Cost.** Two or three writes of the head for each pause or crash of a site. The head has one more byte, which 0.8.0 left zero.

**Rejected.** To hold the roll until the skip is judged would delay each restart and drain after a site's crash.
