# O33: the dry run passes an upper node that will take no block

**Status:** mended before any release had it

**Found by** a model that retested the fix of [L61](L61-lineage-never-saved.md) on real processes, with time stretched 10 times.

**How it showed.** The folder was read-only, with `--state` and `--spool` elsewhere. The dry run exited with 0, and the pool then acknowledged nothing. 0.5.0 served there.

**Cause.** The dry run did not look at the lineage, which an upper node must now save before it takes a block.

**Fix.** It exits with 2 if an upper node has no lineage, and this user may write neither in `lineage/` nor in the folder.

**Test.** `faults.dry_run_foresees_a_lineage_that_stops_an_upper_node`.

**Cost.** None. It writes nothing, so it does not see a disk that has no inode left.
