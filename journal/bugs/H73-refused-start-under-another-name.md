# H73: a refused start under another host name makes the real upper node stop

**Status:** mended before any release had it

**Found by** a model that retested the fix of [L68](L68-hosts-share-a-machine-id.md) on real processes, with time stretched 10 times.

**How it showed.** An upper node was stopped. One start from its folder under another host name exited with 2, for a wrong `--spool`. Under the real name the dry run then passed, and the start exited with 4, in 3 plays of 3.

**Cause.** The new name was noted when the lineage was read, before the spool, the cursors and the ports could refuse.

**Fix.** Reading only checks. The name is noted after all that can refuse the start, and before the first turn. The dry run makes the same check.

**Test.** `faults.start_under_another_host_name_is_refused` and `dry_run_foresees_a_lineage_that_stops_an_upper_node`.

**Cost.** None. A start that is not refused counts, however short it is ([H59](H59-host-gets-its-name-back.md)).
