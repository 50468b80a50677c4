# S1707: a DU's rights are not checked if etcd is away at its start

**Status:** mended

**Found by** a model that read the fix of S1100.

**How it showed.** A DU with etcd's root user was started while it was cut off from etcd. It served once the cut had healed.

**Cause.** The client tried one write at its start, and took any error for a lack of rights.

**Fix.** Only a denial from a store that has just answered a read counts. Until there has been one, `du::Confinement` asks again before the upper node reads its turn, without which it serves nothing. If the write is allowed, the DU gets `on_failure`. To refuse at the start would have stopped a DU that is back before etcd after a power cut.

**Test.** `faults.du_that_can_write_the_store_is_refused_though_it_was_away`. `faults.du_that_may_only_read_the_store_serves_though_it_was_away` shows the other side. It failed a first try, in which the store that wraps etcd's did not pass the question on.

**Cost.** One more read of the store at a DU's start. A proxy before etcd must deny a write with status 403, as etcd does, or the DU waits and logs the error.
