# W29: an idle `ranpool upper` does not write a lost cursor file again, and then delivers blocks twice

**Status:** mended

**Found by** a model that checked its own record on real processes. It is the rest of [L59](L59-cursor-file-made-anew-in-part.md).

**How it showed.** Its disk was swapped, or its file deleted, while no block flowed. After a reboot it started from no cursors: it named 218 to 484 delivered blocks as lost, and delivered 25 to 41 twice where late servers still had them.

**Cause.** Only a write noticed, and nothing was written while nothing changed.

**Fix.** The disk's look for lost files, ten times a second, now makes it write the whole file.

**Test.** `faults.ledger_files_are_lost_under_an_idle_node`.

**Cost.** None.
