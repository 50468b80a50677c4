# L405: a restore from before a site's start goes unseen

**Status:** mended

**Found by** the search, at seed 31031042. 0.7.0 wrote it down as an exception.

**How it showed.** The application was restored from before a run whose turn had not reached the store, and passed for the latest.

**Cause.** The upper node waited only 100 ms for the store, and then let the site serve.

**Fix.** It waits without a limit.

**Test.** `upper.Turns.AFreshRunWaitsUntilTheStoreHasItsTurn`.

**Cost.** A site that has drained or rebooted serves nobody while the store is away.
