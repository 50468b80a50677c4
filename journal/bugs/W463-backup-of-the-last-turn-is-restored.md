# W463: a backup from within the last turn passes for the latest log

**Status:** open

**Found by** a model that checked its own fix of [L451](L451-refused-start-rolls-the-receiver-back.md).

**How it showed.** A log was copied while its node ran, and put back later. The start was not refused, so the Receiver was taken back to that log's checkpoint with no `adopt`. As in 0.7.0, the alarm comes only afterwards, from what the servers and the site remember.

**Cause.** The store tells ledgers apart only by their turn. A node takes one at an event, such as its own start or a site's, so a backup of any age can have the latest.

**Fix.** In part. Before its turn, a node [asks the servers](../inquiry.md) what they have freed, and is refused if its ledger lacks one of those copies.

**What is left.** No server may know of a missing block: after a power cut, or if those that had one are silent at the start. The start is then not refused. A site that has stopped cleanly has caused a turn, so a planned stop is covered.

**Why.** In history A a pool loses power just after a backup. In B it serves a moment longer, loses power, and the backup is restored. Nothing but the application's storage was written in that moment, since nothing else may be on the uplink's path. So the next start sees the same in both, and to refuse B is to need an `adopt` after each power cut. A loss is not ruled out in either, and that pages.

**Test.** `faults.receiver_is_not_rolled_back_by_a_log_that_is_a_moment_old` and `upper.Backup.FromWithinOneTurnIsRefusedAndLocksNoSiteOfTheLatestOut`. `faults.receiver_is_not_rolled_back_though_the_servers_have_restarted` is marked.

**Tried.** A turn every 30 s refused older backups, but [filled etcd](H800-idle-pool-fills-etcd.md), and was undone.

**A second model's verdict: the proof holds only for a power cut of every host.** It does not cover the marked test, whose site runs throughout and knows which blocks were synced. The inquiry does not ask that site. Nor does it cover silent servers, for which a start could wait. Those fixes are left to try.

**Also tried.** The inquiry asked the live site too what was synced, and the marked test passed once. That does not cover a site that is down. It was left out, since no search had shown that it never refuses the latest ledger.

When that change was tried again, 28 unit tests of the upper node failed. Their played pool takes every question to be for a server. It was set aside for [L2410](L2410-backup-lacks-a-server.md), and has still not been searched.
