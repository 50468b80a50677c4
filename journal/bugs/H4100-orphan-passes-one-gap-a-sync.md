# H4100: a user that has lost its site passes only one gap for each sync of the application

**Status:** open

**Found by** the search (`--kinds ledger --seed 8106163`), in 1 of 30,000 fresh schedules. 0.7.1 fails that seed too.

**How it showed.** "The pool left blocks on a server." An upper node goes on from an empty ledger, while the servers hold about 950 old blocks of one user of a site that has been restored. They came back from a spool, and 111 gaps lie between them. The judge waits 1.5 s after the traffic ends, and by then that user's last hundred blocks or so are still on both servers. All figures here are simulated.

Nothing is stuck, and the delay loses nothing. With a longer wait, as a trial, the servers were empty after 1.7 s. The schedule's other losses are those of the empty ledger, and page.

**Cause.** The product is slow, and the judge is right. An orphan's stream names a gap only up to the lowest block that any server holds (`Stream::skip`), and a census tells only that lowest block (`CensusTaker::on_census`). Once the stream has passed a gap, it delivers up to the next one. The servers keep those blocks until the application has synced them, so their lowest is below the cursor, and says nothing of the next gap. Of that user's 556 rounds, 445 had such an answer. So each gap costs a sync, a confirm and a round, about 13 ms here, though the later blocks already wait at the upper node.

| the shrunken schedule | until the servers are empty |
| --- | --- |
| as it is, with `disk.delay_ms: 10` | 1.7 s |
| on 24 seeds | 1.3 to 1.7 s, and 5 over the judge's 1.5 s |
| with `disk.delay_ms: 1` | 0.7 s |
| with no spool, so that the old blocks are gone | 0.2 s |

**Wrong guess.** That a server still followed a life of the replaced upper node, and relayed to nobody. A trace showed that each relay arrived.

**A fix, not tried.** A census could carry each doubted stream's cursor, and be answered with the ranges that the server holds from there on. One round would then name many gaps. That changes the wire and the paging of answers. To skip to the next block that waits at the upper node needs neither, but a block that a server has not relayed yet would then be named as lost and come out of order.

**Test.** `search.Search.AnOrphanWithManyGapsLeavesTheServersInTime` is marked.
