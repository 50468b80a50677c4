# O17: one start of an upper node with too large a size makes its history unreadable

**Status:** mended

**Found by** a model, with the test of H35.

**How it showed.** `ranpool history` said that an event "is impossible in this scenario", and printed nothing. The pool served on. After a start with too small a size, `check` named 249 delivered blocks as lost.

**Cause.** Each life records where every cursor starts, and the downlink that it hands in, so the wrong one names users that the pool lacks, or puts their cursors at 0.

**Fix.** `history` and `check` pass over a life that heard no site and handed nothing over, if it started a cursor that the pool lacks, or too few and the next life tells them all anew (`rig/check/mistyped_lives`). That also opens the histories that 0.4.0 left so.

**Test.** `faults.history_is_read_after_a_mistyped_size`, `faults.run_is_checked_after_a_start_with_too_many_users` and `..._too_few_users`.

**Cost.** An upper node's history is read once more.

**Tried.** On paper, recording a life's start only with its first delivery. It leaves the downlink's records, and hides what a reboot took if no delivery follows.
