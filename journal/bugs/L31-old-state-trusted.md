# L31: old state is trusted, and numbers are used twice

**Status:** open: an old state is still trusted if it is put back below the file system, or with the upper node's `lineage/`, and the holders have lost their disks, and blocks come with other bytes

**Found by** models that restored and damaged the state under 0.3.0.

**How it showed.** With no stamp, with epoch 0, or written over the same file, an old state was used: about 400 of 700 acknowledged blocks came with other bytes, with no gap. 0.4.0 still did so if the site's whole folder was written back in place.

**Cause.** Epoch 0 meant "no stamp", and a file with no stamp was stamped and used as it was. Old contents in the same file have the right stamp, and whatever else shows their age can be written back with them.

**Fix.** A file with no stamp is stale, and epoch 0 is an epoch like any other. Every 20 ms a site notes in `DIR/NODE.age` how far it has come, and a state that is behind that counts as a reboot.
The note also says when it was written. No restore can put back a file's change time, so a note that was changed later puts the state *in doubt*, which the state itself remembers. So does a note that has gone, since the state remembers that it had one. Such a site keeps its third copies, serves nobody, and reports only its marks until all below them is safe. Then its users are ended as orphans, with the usual proof or a named gap, and it takes new numbers.
The last note of a site that was stopped says so. Its state is then old only if a later start has served, and none serves without a `Welcome`. So it carries on if the upper node's last start of it is the one that stopped.

**What no node can tell.** Take a snapshot below the file system, which brings back the change times too, and restore it within one boot of the host, after the upper node has been away since the snapshot and both holders have lost their disks. Every node is then bit for bit as if the site had been killed at the snapshot, when all its blocks must come and its users carry on.
The same holds for a state from the site's last 20 ms. Reboot a host whose disk is rolled back, or remove its `node-state`.

**Also open.** A model wrote back a site's backup from a planned stop together with its upper node's `lineage/` file, and wiped every server. 110 and 122 numbers were used again in two plays, with no gap or alarm. The old file clears the site's doubt. Two fixes were weighed and not built. A server could confirm the file, but one that has already met the new start has forgotten the last, so a `chmod -R` would give false gaps again. The application's record could name the last start, but every restart of a site would then wait for a sync, and the record has only two bytes a site left.

**Test.** `faults.whole_host_is_written_back_in_place`, `backup_from_a_planned_stop_is_written_back_in_place`, `site_files_change_their_mode_*`, `old_state_has_lost_its_stamp`, `old_state_is_written_over_the_same_file` and `copy_of_a_state_is_used_with_no_epoch`; `custody.ApartFromItsCursors.ASiteInDoubt*`.
`faults.old_state_is_written_back_and_its_note_is_deleted` has the note that has gone. `backup_from_a_planned_stop_is_written_back_with_the_upper_nodes_lineage` shows what is left, and is marked as open.

**Cost.** Two more system calls for each site every 20 ms. A `chown`, `chmod` or hard link in the folder after the site has crashed, or a note that is deleted while it is down, ends its users at its next start, with the alarm if two domains have restarted too. Blocks that were acknowledged above a hole then need a server's copy.

**Tried.** The first fix did not ask whether the site had stopped, and a model that retested it got false gaps from a `chmod -R` during a planned stop of the pool. The rest is on paper only. Ending the users after every start that the servers cannot vouch for needs no note, but names a false gap at each restart of a whole pool. Counting a changed note as a reboot would let a `chown` destroy third copies. A note in System V memory leaks, and does not outlive a container.
