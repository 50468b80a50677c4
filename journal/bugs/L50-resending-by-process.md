# L50: an outage still gives up blocks of a MAC that does not resend the oldest first

**Status:** mended

**Found by** a model that retested L47's fix on real processes, with time stretched 10 times.

**How it showed.** A MAC resent every block until it passed, the lowest HARQ process first. In five outages of 0.2 s, 6 and 10 unacknowledged blocks of one UE were given up, and 4 of two UEs. None was with eight UEs, or with outages of 0.05 s. The application was told of each.

**Cause.** The site took a later block's retransmission for a sign that the MAC had dropped the older ones, and only a refusal at the mark for an outage. Both were meant for one case, L45's: full memory lets only the block at the mark go. A fade did the same harm as an outage, and so did another UE's retransmissions that filled the carrier.

**Fix.** Any retransmission starts the count of all its UE's blocks again, and so does a request whose retransmissions leave a block no room. Any refusal or miss halts it. L45's case is now named by whoever refuses (`Outcome::waits_for_mark`). [H49](H49-passed-over-blocks-fill-the-third-copy.md) makes it rarer.

**Test.** `faults.mac_resends_by_harq_process_through_an_outage`; `fapi.OwnMac.ABlockIsNotGivenUpWhileItsUeResendsALaterOne`, `ABlockIsNotGivenUpWhileAnotherUesRetransmissionsLeaveItNoRoom` and `ADroppedBlockIsGivenUpThoughALaterOneThatCannotGoBeforeItIsResent`.

**Cost.** A MAC that drops a block in silence waits until its UE has resent nothing for 200 requests, which a full window brings about at the latest.
If the site's or the servers' memory is full while all is safe, and a MAC insists for 200 requests on a block that cannot go before an older one, `will_resend` is still asked about that one. Neither could ever go otherwise.

**Later.** The site now [asks its MAC](../asking-the-mac.md), and keeps no such count. `fapi.While/LeftOut.*` has replaced the tests of the count.
