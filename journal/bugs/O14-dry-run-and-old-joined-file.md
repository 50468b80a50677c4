# O14: a dry run passes an upper node that will refuse, and an old `joined.json` stops a new pool

**Status:** mended

**Found by** a model that retested the fixes of spools, state files and growth on the real programs.

**How it showed.** `ranpool upper --dry-run` said "spool: none" and exited 0 with a new `--spool`. A new pool in old folders exited 2, and blamed etcd. From the same model's leads: `configure --force` deleted keys that `keygen` had written, and the manual's "move the files" could write over last copies.

**Cause.** The dry run looked only at servers' disks. `joined.json` was read as the map, whose error did not name it. `--force` took all of `node-keys` for its own.

**Fix.** The dry run makes the start's checks of the cursors. A `joined.json` of another `epoch_ns` is ignored, and any other fault in it names the file. `--force` keeps the keys of a folder for other hosts, and the manual says how to move files.

**Test.** `faults.dry_run_knows_that_the_cursors_are_elsewhere`, `faults.new_pool_finds_the_old_joined_file` and `faults.configure_is_forced_onto_a_folder_with_the_operators_keys`. `faults.first_cursors_find_a_full_disk_that_is_then_cleared` confirms another lead as no lasting stop: the node serves once there is room, with no restart.

**Cost.** None.
