# W8100: an upper node refuses its own sound ledger

**Status:** mended

**Found by** two models apart, on the real programs of 0.8.0. Random faults reached it too.

**How it showed.** After a drain, a cut of 30 ms and clean restarts, an upper node said that its ledger "has gone back", and exited with 4 at each start. Nobody had touched its storage. A crash and a reboot of the site did the same.

**Cause.** A user from an earlier run had left with no ACK, so its end was a `kIdle` span. A server held its first block, and freed it on that span's word. The place's next end [folded the span away](../growing-ledger.md#idle-places). [The inquiry](../inquiry.md) then found a freed copy that the ledger did not list.

**Fix.** A ledger lists for good what it has confirmed. `Ledger::listing` never calls a `kIdle` span synced, so the invariant behind each `Confirm` guards this. When a copy arrives, the span becomes a `kVoid`, and the copy is confirmed once that is synced.

A ledger that 0.8.0 refused needs no `adopt`. Only the servers' memory speaks against it, and the upgrade restarts them. If a spool still has the copy, it comes once as recovered and in doubt.

**Test.** `upper.Growth.ACopyOfAnIdleUser*`, `ALedgerThatHasForgottenSuchACopy*`, the planted bug `forget_confirmed`, and `NO_FOR_GOOD` in the model.

**A test that was wrong.** `upper.Growth.NorDoesACrashInWhichTheMacForgetsItsUsers` had 30 copies of 30 runs confirmed, and demanded three entries at most. No ledger that lists them can meet that. It keeps its limit for idle users with no copy. The new test has its copies and its demand that none comes late, and offers each again at the end.

**Cost.** One entry and one sync for each idle user of which a server has a copy.

| Option | Verdict |
| --- | --- |
| Let the inquiry pass any copy below an end | An orphan's late block lies there too, so a backup from before it would pass |
| Tell the servers not to remember such a copy | The ledger would stay smaller, but a spool could bring the copy back as recovered |

**Why the search had missed it.** It did not ask whether a ledger that was called a backup was one, and its users were never idle. A first story, which cut the servers off while users left at random, showed nothing in 696 trials: a site that has no server lets no user leave. The story now has lossy links, and a MAC that releases a user whose first block fails. With the old rule planted, 8 of the first 553 schedules fail.
