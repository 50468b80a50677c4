# L406: a site's old state is put back, and serves at once

**Status:** mended

**Found by** models that restored states under 0.7.0, which wrote it down as an exception.

**How it showed.** State from before a drain served with no unsettled run, so a loss had no page. State from any other time let users carry on over lost blocks with no gap, or got ACKs for a user that had ended as settled.

**Cause.** A site could tell a copy of its state by the inode, but not old contents in the same file.

**Fix.** The state has an age, which rises with each slot and each ACK, and so does a word in `/dev/shm`. State that is behind that word loses its users and keeps their samples. If the word is missing, or its file was rewritten, the site waits for the ledger. A seal also withdraws the [warrant](../warrants.md).

**Test.** `faults.old_state_is_written_over_the_same_file` and its neighbours, which again ask that each lost block is named, and `faults.old_state_is_written_back_together_with_its_age`.

**Cost.** Two stores for each ACK and each slot. A site in a new container waits for its upper node after a crash. A site that never stops cleanly leaves one page in `/dev/shm` until the host reboots.
