# L31: old state is trusted, and numbers are used twice

**Status:** mended

**With the [ledger](../ledger.md).** Each start of a site is a run with a random id, so an old state reuses no copy's name, and nothing reads a file's time. If the upper node has seen the later blocks, it ends the users. If the upper node was away and both holders lost their disks, no trace of those blocks is left: the users carry on with no gap, and the pool pages that a loss cannot be ruled out. `faults.backup_from_a_planned_stop_*`, `old_state_*` and `whole_host_is_written_back_in_place` play it. The rest of this file describes 0.6.0.

**Found by** models that restored and damaged the state under 0.3.0.

**How it showed.** With no stamp, with epoch 0, or written over the same file, an old state was used: about 400 of 700 acknowledged blocks came with other bytes, with no gap. 0.4.0 still did so if the site's whole folder was written back in place.

**Cause.** Epoch 0 meant "no stamp", and a file with no stamp was stamped and used as it was. Old contents in the same file have the right stamp, and whatever else shows their age can be written back with them.

**Fix.** A file with no stamp is stale, and epoch 0 is an epoch like any other. Every 20 ms a site notes in `DIR/NODE.age` how far it has come, and a state that is behind that counts as a reboot.
The note also says when it was written. No restore can put back a file's change time, so a note that was changed later puts the state *in doubt*, which the state itself remembers. So does a note that has gone, since the state remembers that it had one. Such a site keeps its third copies, serves nobody, and reports only its marks until all below them is safe. Then its users are ended as orphans, with the usual proof or a named gap, and it takes new numbers.
The last note of a site that was stopped says so. Its state is then old only if a later start has served, and none serves without a `Welcome`. So it carries on if the upper node's last start of it is the one that stopped.

**What no node can tell.** Take a snapshot below the file system, which brings back the change times too, and restore it within one boot of the host, after the upper node has been away since the snapshot and both holders have lost their disks. Every node is then bit for bit as if the site had been killed at the snapshot, when all its blocks must come and its users carry on.
The same holds for a state from the site's last 20 ms. Reboot a host whose disk is rolled back, or remove its `node-state`.

**With the upper node's file.** A model wrote back a site's backup from a planned stop together with its upper node's `lineage/` file, and wiped every server. 110 and 122 numbers were used again in two plays, with no gap or alarm, since the old file cleared the site's doubt.
The file's word now counts only while a holder of any later block must still have its disk. It does not once servers of two domains have begun a new lineage since the file was read, or one has and another is silent, or no server knows anything of the site ([L53](L53-backup-reuses-numbers.md)). A `chmod -R` alone still ends nobody.
What is left: the upper node starts, notes the new lineages, and starts again before the site does, beside a server that was off since the backup. The application's record could name the site's last start, but every restart of a site would then wait for a sync, and a backup of the host has the record too.

**Test.** `faults.whole_host_is_written_back_in_place`, `backup_from_a_planned_stop_is_written_back_in_place`, `site_files_change_their_mode_*`, `old_state_has_lost_its_stamp`, `old_state_is_written_over_the_same_file` and `copy_of_a_state_is_used_with_no_epoch`; `custody.ApartFromItsCursors.ASiteInDoubt*`.
`faults.old_state_is_written_back_and_its_note_is_deleted` has the note that has gone. `backup_from_a_planned_stop_is_written_back_with_the_upper_nodes_lineage` and `_and_the_upper_node_starts_twice` have the upper node's file. `_beside_a_server_that_was_off_since` shows what is left, and is marked as open.

**Cost.** Two more system calls for each site every 20 ms. A `chown`, `chmod` or hard link in the folder after the site has crashed, or a note that is deleted while it is down, ends its users at its next start, with the alarm if two domains have restarted too. Blocks that were acknowledged above a hole then need a server's copy.

**Tried.** The first fix did not ask whether the site had stopped, and a model that retested it got false gaps from a `chmod -R` during a planned stop of the pool. The rest is on paper only. Ending the users after every start that the servers cannot vouch for needs no note, but names a false gap at each restart of a whole pool. Counting a changed note as a reboot would let a `chown` destroy third copies. A note in System V memory leaks, and does not outlive a container.
