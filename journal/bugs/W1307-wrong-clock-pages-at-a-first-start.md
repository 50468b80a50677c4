# W1307: an upper node whose clock is a day ahead pages at the pool's first start

**Status:** mended

**Found by** an existing live test, after the partial fix of L844.

**How it showed.** The node took the new pool for a wiped one, and exited with 1.

**Cause.** It takes its first turn before any peer can tell it the time, so it judged `new_until_ns` by its host's clock.

**Fix.** It still does, and withdraws the page if the pool's time shows that the pool is new. A ledger that was found behind in any other way keeps its page.

**Test.** `operate.WrongClocks.ThatAreFarOutGiveWayToThePoolsTime`.

**Cost.** The page stands until the node has the pool's time.
