# V64: after a start on the wrong storage, `check` says that blocks came twice

**Status:** mended

**Found by** `faults.run_is_checked_after_a_start_with_too_few_users`, which failed in four plays of seven, and was traced by a model.

**How it showed.** An upper node was stopped with blocks unsynced, started once with a wrong size and a new ledger, and then started properly. `check` called those blocks "delivered twice".

**Cause.** The checker notes for each start whether it made a call, since one that made none takes nothing back. It noted that for the lives that it passes over too, so the proper start got the mistyped one's note.

**Fix.** Both passes over the history leave out the same lives.

**Test.** `check.LateBlocks.TheStartAfterOneThatIsPassedOver…`.

**Cost.** None.
