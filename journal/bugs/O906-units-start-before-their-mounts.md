# O906: the units start before their folders are mounted

**Status:** fixed

**Found by** a model that tested the map's stores of 0.7.0.

**How it showed.** With `shared-ledgers` mounted 2 s late, both upper nodes exited with 4, which their unit does not restart.

**Cause.** No unit named a mount.

**Fix.** Each has `RequiresMountsFor=` for its folders, and comes after `remote-fs.target`.

**Test.** `faults.units_wait_for_the_mounts_of_their_folders`, which only reads the units. They were not run under systemd.
