# H8306: tables of places fill a server's held memory

**Status:** mended

**Found by** a model that tried 0.8.0 at the limits that the manual states.

**How it showed.** Of 9 sites with 49,152 places each, at `pool.held_mb: 16`, 3 never had an ACK, and all their admitted attempts were missed.

**Cause.** A site's table takes 320 bytes a place. It came from the arena of the held blocks, whose size and quota did not know of it.

**Fix.** The tables have arenas of their own, with address space for every site of the shard. A pool that grows adds one.

**Test.** `cases.sim-limit-tables-of-places`.

**Cost.** A server that polls touches up to 4 MB more at its start. A table takes memory only once its site has had a block there, as before.

**What lost.** The heap would fault in a site's table during a takeover. One arena for the most sites that a pool may gain would reserve terabytes.
