# W463: a backup from within the last turn passes for the latest log

**Status:** open

**Found by** a model that checked its own fix of [L451](L451-refused-start-rolls-the-receiver-back.md).

**How it showed.** A log was copied while its node ran, and put back later. The start was not refused, so the Receiver was taken back to that log's checkpoint with no `adopt`. As in 0.7.0, the alarm comes only afterwards, from what the servers and the site remember.

**Cause.** The store tells ledgers apart only by their turn. A node takes one at an event, such as its own start or a site's, so a backup of any age can have the latest.

**Fix.** None yet.

**Test.** `upper.Runs.ABackupFromWithinOneRunIsStaleAfterHalfAMinute` and `faults.receiver_is_not_rolled_back_by_a_log_that_is_a_moment_old` are marked.

**Tried.** A turn every 30 s refused older backups, but [filled etcd](H800-idle-pool-fills-etcd.md), and was undone. The rest is on paper only. A turn for each sync would put the store on the uplink's path. Asking the servers before `resume` is left to try. A node would then have to talk to them before it serves, and its start would wait for them.

A design for that, which was not built: between its turn and `resume`, the node asks for the census of freed copies, and is refused if its ledger lacks one. Servers forget those at a restart, so it would not cover a power cut.
