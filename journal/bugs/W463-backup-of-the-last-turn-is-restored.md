# W463: a backup from within the last turn passes for the latest log

**Status:** mended

**Found by** a model that checked its own fix of [L451](L451-refused-start-rolls-the-receiver-back.md).

**How it showed.** A log was copied while its node ran, and put back later. The start was not refused, so the Receiver was taken back to that log's checkpoint with no `adopt`. The alarm came only afterwards, from what the servers and the site remembered.

**Cause.** The store tells ledgers apart only by their turn. A node takes one at an event, such as its own start or a site's, so a backup of any age can have the latest. 0.7.1 asked the servers what they had freed, but took 10 or 100 ms of silence for a yes, and so it did an answer from servers that had restarted.

**Fix.** [The inquiry](../inquiry.md) passes only on proof, from enough servers or from the site's intact memory. With none it pages before `resume`: after a second, or 10 ms after the last answer if the site has answered in vain.

**Why it pages, and does not refuse.** In history A a pool loses power just after a backup. In B it serves a moment longer, loses power, and the backup is restored. Nothing but the application's storage was written in that moment, since nothing else may be on the uplink's path. So the next start sees the same in both, and to refuse B is to need an `adopt` after each power cut. A loss is not ruled out in either, and that pages anyway.

**Test.** `faults.receiver_is_not_rolled_back_though_the_servers_have_restarted` failed without the fix. Five new cases of `upper.Backup.*` hold each way of passing and failing.

**Tried.** A turn every 30 s refused older backups, but [filled etcd](H800-idle-pool-fills-etcd.md), and was undone.

An earlier question to the site failed 28 unit tests, and was set aside. The design was not at fault: their played pool took every question to be for a server.
