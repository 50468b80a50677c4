# T7100: distant storage gives a receiver one record for each look at its claim

**Status:** mended

**Found by** a model, on separate machines. 0.7.1 has the same code.

**Symptom.** With `DurableApplication` on MooseFS, 1.2 ms away, a site's receiver took about 30 records a second. The pool stayed safe, but its copies piled up until the sites refused attempts, and takeovers waited for the backlog.

**Cause.** Before each call of the receiver, the log checks that its claim stands, unless it has done so within a lease of 5 ms. The lease counts from the start of the check, as it must. A check lists the folder and reads the log's seal, which over a network takes longer than that. So each lease was over when it was granted.

**Fix.** A lease is 5 ms and twice the quickest of the last four checks, and a successor waits as long by its own checks. On a local disk that changes nothing. The quickest counts, so that a pause within a check lengthens no lease.

| Other options | Why not |
| --- | --- |
| Count from the end of the check | A node that was paused within the check would go on calling its receiver |
| A fixed lease of 100 ms | Every takeover would wait for it |
| A cheaper check | With no caches, each part of a path is a round trip already |

A node whose storage is much slower than its successor's can now overlap with it for some round trips, where it could for one call. Those calls repeat records under their numbers, by which a receiver on shared storage must fence anyway.

**Test.** `durable.DistantStorage.RecordsShareALookAtTheClaim`. Without the fix, its 500 records take 515 reads.
