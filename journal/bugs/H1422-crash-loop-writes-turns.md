# H1422: a node in a crash loop writes to the store without end

**Status:** open for a DU or another program of your own, and mended for the systemd units

**Found by** a model that read which writes still repeat after [H1050](H1050-lasting-faults-fill-etcd.md).

**How it showed.** On real processes, an upper node and then a site were each killed and started six times. Each start added a revision to etcd, and the first added four. A full store was not shown.

**Cause.** Each start takes a turn, so that a backup from before it is refused. The systemd units restart a node after 2 s, with no limit, and a default etcd keeps each revision.

A turn rewrites 234 bytes with one site, and 12.2 kB with 240 ([H800](H800-idle-pool-fills-etcd.md)). At one start in 2 s, the latter projects to etcd's default quota in about four days. The auto-compaction that the manual advises avoids that.

**Fix.** After 32 failed lives in a row, the units wait a second longer before each start than before the last. That is a computed 8,000 starts in a year, or 100 MB with 240 sites. A clean stop, `systemctl restart` or an hour of service ends the loop. A program that runs under a unit of your own needs the same lines.

**Test.** `faults.units_slow_a_crash_loop_down_and_no_other_start` runs the units' commands. They were not run under systemd itself. `faults.du_in_a_crash_loop_does_not_write_to_the_store_at_each_start` is marked, and shows what is left.

**Cost.** A node that has failed for a day waits up to seven minutes once its fault has gone, unless you restart it.
