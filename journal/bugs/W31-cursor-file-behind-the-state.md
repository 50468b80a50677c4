# W31: `ranpool upper` that starts with its state and a lost or older cursor file does not write it while idle

**Status:** mended

**Found by** a model that tested the library and `ranpool upper` on real processes, with time stretched 10 times. It is the rest of [W29](W29-idle-upper-node-loses-its-cursors.md).

**How it showed.** The file was deleted, or an older copy put back, while the node was stopped. It restarted with no traffic, and then its host rebooted. It named 203 to 217 delivered blocks as lost, in 4 plays of 4.

**Cause.** The start took the state's higher cursors as synced, and nothing marked the file as behind.

**Fix.** A start whose cursors or record of the map are ahead of the file writes all of it at once.

**Test.** `faults.ledger_files_are_lost_or_older_at_a_restart_with_no_traffic`.

**Cost.** None.
