# L68: on a shared folder, a replaced host with the same or no machine id takes the place back

**Status:** mended

**Since the ledger.** The ledger's [turns](../turns.md) tell the two apart, and nothing reads a host's id or name. `faults.replaced_host_boots_that_has_its_replacements_id_and_name` passes. The rest of this file describes 0.6.0.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** All hosts used one folder, and their `/etc/machine-id` was equal, as in a cloned image, or empty, as in containers. The upper node was replaced, and the old host booted. The replacement stopped, and 703 to 725 blocks went to the old application. Where only the two upper hosts shared the folder, 993 did.

**Cause.** A lineage's file was named by that id and the folder, so both hosts used one file.

**Fix.** The name has the host's name too. While all of an id's files have one such name, a node takes its file whatever the host is now called, so a renamed host or a new container on its own volume is no replacement. Two names show that hosts share the id, and then each has its own files.

An upper node that takes its file under a new name notes the order of the names, in links that end in `.turn`. A start under an earlier one exits with 4 before it says anything. That is done only for upper nodes, since no block is lost when a server or a site returns.

**What is left, and why no fix is known.** Two hosts with one id and one name share a file. Compare "A runs, B replaces it, A boots" with "A runs, and reboots twice". The last start must stop in one and serve in the other.
It has the same id, name, address and folder in both, a new boot id in both, and its peers have seen the same starts. So only the hardware could tell. Give each host its own id or name.

**Test.** `faults.replaced_host_boots_where_all_share_a_folder_and_a_machine_id`, `replaced_clone_boots_on_a_folder_that_only_upper_nodes_share`, `renamed_host_keeps_its_lineage` and `upper_nodes_host_gets_its_name_back_as_the_message_says`.
`replaced_host_boots_that_has_its_replacements_id_and_name` shows what is left.

**Cost.** Where the folder shows two names for one id, a start under a new name counts as a replacement. An upper node whose host gets an earlier name back stops ([H59](H59-host-gets-its-name-back.md)). One that cannot note a new name, as in a read-only folder, exits with 2.

**Tried,** on paper:

| idea | why not |
| --- | --- |
| The card's address | A container's, a bond's or a virtual function's can change at any start and change back, which would stop a node after a plain reboot |
| The firmware's UUID | Only root may read it, and the units run as `ranpool` |
| A lock on the file while the node runs | "B starts while A runs" and "A returns while B runs" look alike, so a node that hangs could no longer be replaced. It does nothing while B is down |
| A new lineage for each new name | A replaced host that is then renamed would take the place back |
