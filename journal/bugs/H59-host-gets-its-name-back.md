# H59: a host that is renamed and gets its name back stops its own node as replaced

**Status:** open

**Found by** a model that retested the fix of [L68](L68-hosts-share-a-machine-id.md) on real processes. That fix brought it in.

**How it showed.** A pool ran from one folder on one host. While the host had another name, one more server first started, and the upper node restarted. At its next restart, under the first name, the upper node stopped as replaced, in 3 plays of 3.

**Cause.** Two names beside one machine id pass for two hosts. So the start under the second name began a lineage, and the next one inherited the older.

**Fix.** None. The node says which file to remove. This is an outage, and L68 gave blocks to the wrong application, so that fix stays.

**Test.** `faults.host_is_renamed_and_gets_its_name_back`, marked as open.

**Tried.** Nothing. The folder then looks just as it does when a cloned host has replaced the node, and the old one boots.
