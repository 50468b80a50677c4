# W1307: an upper node whose clock is a day ahead pages at the pool's first start

**Status:** mended

**Found by** an existing live test, after the partial fix of L844.

**How it showed.** The node took the new pool for a wiped one, and exited with 1.

**Cause.** It takes its first turn before any peer can tell it the time, so it judged `new_until_ns` by its host's clock.

**Fix.** At first the node withdrew the page once the pool's time showed that the pool was new. Now [no clock has a say](../first-start.md), and that code is gone.

**Test.** `operate.WrongClocks.ThatAreFarOutGiveWayToThePoolsTime`.
