# The tripwire: a block above the end of its user is dropped in silence

**Status:** mended

**Found by** a model, by reading.

**How it showed.** The alarm was armed only for a place's last orphan, only if that had no gap, only in the life that ended it, and not by a server whose map was older than the site's view.

**Cause.** One number a place was kept, in memory, and such a server could not tell whether the site had taken its ACK.

**Fix.** The upper node keeps where a place's last 16 orphans stopped. A server with an old map names the other holder, and the upper node judges by its own. A site that learns of its user's end while it has an acknowledged block that was never called safe says so, and a life that does not know where that user stopped raises the alarm on that word.

**Test.** `custody.RemovedWhileItRuns.*`.

**Cost.** That last alarm can be false, after the forced removal of a running site and a restart of the upper node. Nothing is raised if the upper node has restarted and the site never returns.
