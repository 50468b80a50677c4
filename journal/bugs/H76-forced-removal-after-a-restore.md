# H76: the forced removal of a joined spare is ignored after a restore

**Status:** mended

**Since the ledger.** A removed site's users end whether or not the upper node has seen it in the map before. `faults.joined_site_is_forced_out_of_a_restored_store_beside_a_new_folder` passes. The rest of this file describes 0.6.0.

**Found by** a model that tried the fix of [W43](W43-forced-spare-site-is-not-new.md), on real processes. 0.5.0 has it too.

**How it showed.** The store and the application were restored from before a spare joined, and the upper node lost `lineage/`. `remove --force` of that dead spare exited with 0, and the orphans did not end, in 6 plays of 6.

**Cause.** Nothing shows the upper node, at its first read of the map, that the spare has run.

**Fix.** None, for lack of time. Add it and then remove it, as the manual says, or run `pool advance`.

**Test.** `faults.joined_site_is_forced_out_of_a_restored_store_beside_a_new_folder`.

**Cost.** None.
