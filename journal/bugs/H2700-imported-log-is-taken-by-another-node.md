# H2700: another node takes a log that has only been imported, and locks its owner out

**Status:** mended

**Found by** a model that tested the fix of L2300, which caused the lock-out.

**How it showed.** An import gave upper-0's folder the cursors of site-0 and a checkpoint. By mistake, upper-1 started on it first. It was restored from that checkpoint, and wrote its own over it. Then upper-0 exited with 2 at each start, since the log was now site-1's.

**Cause.** A log belonged only to the sites for which it had a turn, and an imported one has none.

**Fix.** Until a log has a turn, it belongs to the sites for which it has entries. A node that has none of those sites is refused.

An import does not name its node. If it has cursors of two nodes' sites, the log that it makes is byte for byte one that either might have been given, and the same holds with no cursors. It then belongs to the first node that runs on it, as an empty folder does. The other can import again into a new folder. The manual says so.

**Test.** `durable.Durable.RefusesALogThatWasImportedOnlyForOtherSitesAndLeavesItToItsNode` fails without the fix. In the first case, upper-1 is now refused, and upper-0 runs from its checkpoint.

**Cost.** A node is refused if its import had cursors, but none of a site that it now has. A cursor of 0 is enough.
