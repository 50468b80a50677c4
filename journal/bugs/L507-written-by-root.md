# L507: nodes cannot read what root has written

**Status:** mended

**Found by** a model that ran the nodes as their own user, and gave commands as root with a umask of 027.

**How it showed.** `salvage` succeeded, and its blocks were not delivered. After `apply`, no node could restart.

**Cause.** New files had root as their owner, and the umask's mode.

**Fix.** A replaced file is readable whatever the umask is, and its folder guards it. What root makes goes to its folder's owner: those files, a spool's folder, a state file and a new key. A start that cannot read `applied.json` takes the store's.

**Test.** `faults.servers_restart_after_root_has_applied_a_change` and `faults.blocks_that_root_has_salvaged_are_delivered`.

**Cost.** None.
