# W1621: a released user's unacknowledged blocks come in doubt, though its site runs

**Status:** open

**Found by** a model that checked the clients' record on the real programs.

**How it showed.** A site restarted with its state but without its `/dev/shm`, while two servers could not reach the upper node. Its MAC then released UEs. In three plays, 1, 1 and 8 blocks that had had a NACK came by `deliver_in_doubt`. In random runs, a failed block before one also came as a `gap`, and not as `given_up`. Nothing was lost.

**Cause.** The earlier run is unsettled, so `SiteLink::has_last_word` is false, and `Places::on_leave` makes the user an orphan. The orphan takes every copy beyond its last mark as in doubt, even those of the run that has said that it had no such ACK.

**Fix.** None has been run. One was drafted too late to be searched, and it changes the ledger's format. A new kind of span would list the leaving run's copies beyond its mark, and move no cursor. The census would have to name no gap before such a copy, and wait until it is freed.

**Test.** `upper.Runs.ARunWithoutTheLastWordStillSpeaksForItsOwnCopiesOfAUserThatLeaves` is marked.
