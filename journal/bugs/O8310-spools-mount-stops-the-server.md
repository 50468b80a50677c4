# O8310: the server's unit stops it when its spool's mount goes

**Status:** mended

**Found by** a model that compared the units of 0.8.0 with systemd's manual. It was read, and not run.

**How it showed.** `RequiresMountsFor=` stops a unit whose mount is stopped, and starts none whose mount fails. The manual says that a server serves whatever its disk does.

**Cause.** The fix of O906 required every folder's mount. A server only needs to wait for its spool's, since it notes where its spool was, and knows a mount that is missing.

**Fix.** The unit has `Wants=` and `After=` for that mount. `WantsMountsFor=` would need systemd 256.

**Test.** `faults.server_unit_waits_for_its_spools_mount_and_runs_without_it`, which only reads the unit. It takes over the server's spool from `faults.units_wait_for_the_mounts_of_their_folders`, which demanded the bug.

**Cost.** None.
