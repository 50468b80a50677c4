# V33: `check` names a loss in a clean run if a history's disk gave errors before a normal stop

**Status:** open

**Found by** a model that retested the fix of V30 on real processes. It is older than that fix.

**How it showed.** Writes to a site's or an upper node's history gave EIO for the last 0.3 s. The node logged that, and was stopped. `gather` passed, and `check` called 937 delivered blocks lost, or broke promises, in 5 plays of 5. A full disk gives exit 3.

**Cause.** By reading, `gather` takes a life that was stopped to have written out its history.

**Fix.** None was tried, for lack of time. `require_end` could hold such a life to the time of its stop.

**Test.** `faults.history_fails_before_a_normal_stop`, marked as open.
