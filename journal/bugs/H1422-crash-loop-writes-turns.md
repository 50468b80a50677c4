# H1422: a node in a crash loop writes to the store without end

**Status:** open

**Found by** a model that read which writes still repeat after [H1050](H1050-lasting-faults-fill-etcd.md).

**How it showed.** On real processes, an upper node and then a site were each killed and started six times. Each start added a revision to etcd, and the first added four. A full store was not shown.

**Cause.** Each start takes a turn, so that a backup from before it is refused. The systemd units restart a node after 2 s, with no limit, and a default etcd keeps each revision.

A turn rewrites 234 bytes with one site, and 12.2 kB with 240 ([H800](H800-idle-pool-fills-etcd.md)). At one start in 2 s, the latter projects to etcd's default quota in about four days. The auto-compaction that the manual advises avoids that.

**Fix.** None was tried, for lack of time. The units' pause could grow with the age of the fault.

**Test.** None. A turn for each of a few starts is right, and the harm takes days of them.
