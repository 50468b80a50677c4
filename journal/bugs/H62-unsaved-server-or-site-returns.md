# H62: a replaced server or site that could save nothing takes its place back

**Status:** mended, under the assumption that one host at a time has the address

**Since the ledger.** A node that cannot save [a folder id](../turns.md) retires nobody, so its replacement runs on. `faults.replaced_server_with_a_read_only_folder_boots` asserts that, and that nothing is lost. The rest of this file describes 0.6.0.

**Found by** a model, as what the fix of [L61](L61-lineage-never-saved.md) leaves.

**How it showed.** A server's folder was read-only from its first start. It was replaced, and its host booted again. It served, where it should exit with 4. No block was lost.

**Cause.** Such a start finds no lineage, so it is one more replacement. That stops the node that had the place, and a site's users end.

**Fix.** None. The node logs an error from its first start on.

**Test.** `faults.replaced_server_with_a_read_only_folder_boots`.

**Tried.** On paper: waiting for the disk, as an upper node does. A server or a site with a dead disk would then not serve at all (P23, P97), which is the greater outage.
On paper: the lowest lineage for all that cannot save. Two such hosts would have one lineage, which can lose blocks ([L20](L20-replaced-server-vouches.md)).
