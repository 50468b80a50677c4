# L8517: a snapshot that comes back in a blackout, with no `adopt`, uses its numbers again

**Status:** open

**Found by** a model that tested the fix of [L8500](L8500-restored-log-uses-its-numbers-again.md). 0.8.0 has it too.

**How it shows.** A snapshot of a running node's shared logs is put back while every server and the site have lost their memory, and the operator does not run `adopt`. The pool raises `RanpoolLossNotRuledOut`. But a receiver that fences by number then drops new blocks until the count has caught up, even after `accept`. That was 890 blocks in one play.

**Cause.** To the pool this looks just like a blackout with no restore, so the numbers do not jump.

**The fix that was weighed.** The numbers could jump whenever a ledger cannot be proved. That would close it, but would leave a gap after a plain blackout. A receiver that follows 0.8.0's word, that numbers count the records through power cuts, would then fail where it works today. It was not built. A second number beside the count, which a new receiver could fence by, would need a change of the interface.

**Test.** `durable.RestoredLog.NorDoesOneThatComesBackInABlackoutWithNoAdopt` is marked.
