# L57: a server with an unread spool says that it is drained

**Status:** mended

**Found by** a model that tested the operator's tools on real processes, with time stretched 10 times.

**How it showed.** After a power cut the holders' spool disks were not mounted. `pool drain --wait` exited with 0 at once, a plain `remove` followed, and 77 to 88 acknowledged blocks that the disks had were named as lost.

**Cause.** A drain handed over the blocks in memory, and took that for all. It is [L17](L17-unread-spool-gives-proof.md)'s mistake in another place.

**Fix.** Such a server hands over what it has and leaves service, but does not report that it is drained. So `remove` needs `--force`, which is the operator's word that the spool is given up.

**Test.** `faults.servers_are_drained_while_their_spool_disks_are_away`.

**Cost.** `drain --wait` runs out on such a server, and names the spool among the causes.
