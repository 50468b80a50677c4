# L2200: a file that could not be read passes for an empty or absent one

**Status:** mended

**Found by** a model that tested the operator's tools. The model that mended it found the other places by reading.

**How it showed.** A site that started with too few descriptors deleted `node-state`. With the upper node away and the servers' disks gone, 51 of 97 acknowledged blocks were lost. Release 0.7.0 deletes it too.

**Cause.** The boot id was not read, and the empty text passed for another boot. The same mistake was elsewhere:

- An unread list of mounts said that the spool had no mount.
- A server's note of its spool's disks was replaced if it opened and then gave a read error. In the test, 67 blocks of the disk that it had named were then lost.
- `salvage` succeeded with no blocks if its second listing of the folder failed.
- A failed `stat` let a start replace `network.yaml`, and let a backup beside a later log be deleted.
- A lack of descriptors or memory passed for the absence of the saved configuration, the epoch, the lead, the lives, the known folders, the history, the dealing, the spool's label and lock, a folder's id, a state's age, the host's addresses and a search's logbook.

**Fix.** A start fails if it cannot read the boot id or the mounts, whatever the cause. A note that cannot be read is tried again each second, and keeps all that it had. The other readers throw on a shortage (`base/shortage.h`). An I/O error of a file that is only a copy still counts as damage, which the pool must bear anyway, so that a bad disk stops no node.

**Test.** `faults.start_that_lacks_a_descriptor_keeps_the_third_copies`, `faults.start_that_cannot_tell_the_boot_keeps_the_state`, `faults.note_of_spool_disks_that_cannot_be_read_is_not_replaced` and `node_state.Shortage.AFileThatGetsNoDescriptorIsNotAbsent`, which has eleven readers. The changes to `salvage` and the two `stat` calls have no test, and neither have the label, the id, the age, the addresses and the logbook.

**Cost.** A start that used to limp on through a shortage now exits. A node no longer starts where `/proc/sys` is hidden, as by systemd's `ProcSubset=pid`. It could not tell a reboot there.

**Tried.** Never writing an unread note in that life failed `faults.unreadable_spool_disks_are_swapped_under_running_servers`: the new disk was then not noted.
