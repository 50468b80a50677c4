# W1621: a released user's unacknowledged blocks come in doubt, though its site runs

**Status:** mended

**Found by** a model that checked the clients' record on the real programs.

**How it showed.** A site restarted with its state but without its `/dev/shm`, while two servers could not reach the upper node. Its MAC then released UEs. In three plays, 1, 1 and 8 blocks that had had a NACK came by `deliver_in_doubt`. In random runs, a failed block before one also came as a `gap`, and not as `given_up`. Nothing was lost.

**Cause.** The earlier run is unsettled, so `SiteLink::has_last_word` is false, and `Places::on_leave` makes the user an orphan. The orphan takes every copy beyond its last mark as in doubt, even those of the run that has said that it had no such ACK.

**Fix.** Before the user becomes an orphan, a span of the new kind `kUnacked` lists the leaving run's copies beyond its last mark. It moves no cursor, so other runs' copies of those numbers still come in doubt. The listed ones are freed like any other. The census names no gap up to one, and the user's end waits until it is freed.

**Test.** `upper.Runs.ARunWithoutTheLastWordStillSpeaksForItsOwnCopiesOfAUserThatLeaves`, and `upper.Runs.AnUnacknowledgedCopyOfAUserThatLeftMakesNoGapHoweverLateItIs`, which fails without the census's part. On the real programs, the first case gave 2 blocks in doubt before the fix, and none in three plays after it. None of 2,100 fresh simulated schedules failed. A tester later showed the same after a plain drain or a clean restart of a site whose earlier run is unsettled, with 4 and 5 blocks for the drain. One play of that gave none after the fix.

**Cost.** One more entry of the ledger for each such user, of a kind that 0.7.0 does not know.

**Rejected by reading.** The census could treat every listed copy so. But a busy user nearly always has one at a server, and its missing blocks would then never be counted as lost. A `kLate` span for each copy needs no new kind, but its digest would swallow another run's acknowledged copy of the same block.
