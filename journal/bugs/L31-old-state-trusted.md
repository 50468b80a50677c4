# L31: old state is trusted, and numbers are used twice

**Status:** open

**Found by** models that restored and damaged the state under 0.3.0.

**How it showed.** With no stamp, with epoch 0, or written over the same file, an old state was used: about 400 of 700 acknowledged blocks came with other bytes, with no gap.

**Cause.** Epoch 0 meant "no stamp", and a file with no stamp was stamped and used as it was. Old contents in the same file have the right stamp, and only a history gave them away.

**Fix.** A file with no stamp is stale, and epoch 0 is an epoch like any other. Every 20 ms a site notes in `DIR/node-state.age` how far it has come, and a state that is behind that counts as a reboot. **Open:** if the state, that note and the history are all written back in place within one boot of the host, or the copy is from the site's last 20 ms, the site cannot tell. The protocol then finds out only while an upper node or a server knows better.

**Test.** `faults.old_state_has_lost_its_stamp`, `old_state_is_written_over_the_same_file` and `copy_of_a_state_is_used_with_no_epoch`. The open part: `faults.whole_host_is_written_back_in_place`.

**Cost.** A write of 16 bytes for each site every 20 ms, never synced.

**Tried.** On paper only. A file's change time cannot be restored, but `chown` moves it too, and a false alarm would destroy third copies. A note outside all files, in System V memory, leaks and does not outlive a container.
