# L43: a server with an old map makes no copy on one that was called back

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** 106 blocks kept a single copy after a crash.

**Cause.** It chose holders by its own map, though it knew that the site's view was newer.

**Fix.** With such a map it tries the others too, after those that it knows to be in.

**Test.** `custody.Rolls.AServerWithAnOldMapCopiesToOneThatWasCalledBack`.

**Cost.** None.
