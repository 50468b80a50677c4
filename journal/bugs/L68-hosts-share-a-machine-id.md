# L68: on a shared folder, a replaced host with the same or no machine id takes the place back

**Status:** open if the two hosts have the same name too, or no other node's host has their id, and mended otherwise

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** All hosts used one folder, and their `/etc/machine-id` was equal, as in a cloned image, or empty, as in containers. The upper node was replaced, and the old host booted. The replacement stopped, and 703 to 725 blocks went to the old application.

**Cause.** A lineage's file was named by that id and the folder, so both hosts used one file.

**Fix.** The name has the host's name too. While all of an id's files have one such name, a node takes its file whatever the host is now called, so a renamed host or a new container on its own volume is no replacement. Two names show that hosts share the id, and then each has its own files.

**What is left.** Two hosts with one id and one name still share a file. So do two with one id, if no node has run in that folder under a second name: that looks just like a renamed host. Give each host its own id.

**Test.** `faults.replaced_host_boots_where_all_share_a_folder_and_a_machine_id` and `renamed_host_keeps_its_lineage`. `replaced_host_boots_that_has_its_replacements_id_and_name` shows what is left, and is marked as open.

**Cost.** Where the folder shows two names for one id, a start under a new name counts as a replacement.

**Tried.** On paper: the card's address. A container's or a bond's can change at any start and change back, which would stop a node after a plain reboot.
