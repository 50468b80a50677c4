**Cause.** `gather` took a life that was asked to stop to have written out its history. A hole is noted in the history itself, which a failing disk does not take.
A restart on the same state had the same mistake: the next life's piece seemed to follow the last that was written.

**Fix.** A process's facts have each node's last act, and say whether it still ran. `gather` is exit 2 if a stopped life's history does not reach that act. A life that ended while it was stopping counts as a crash.
A node that finds its ring emptied further than its last piece reaches begins the next after a hole, which is exit 2 too.

**Test.** `faults.history_fails_before_a_normal_stop` and `history_fails_before_a_restart`, `Rings.RecordsThatAnEarlierLifeDiscardedShow`, and `OlderCopy.OfAStopped*` and `OfANodeThatWasStillStopping*`.

**Cost.** Two more keys in `facts/`. Those that 0.5.0 wrote lack them, so its stops are still taken on trust.
