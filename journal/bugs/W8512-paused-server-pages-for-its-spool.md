# W8512: a paused server pages for its spool

**Status:** mended

**Found by** a model that watched 0.8.0 with a real Prometheus.

**How it showed.** One pause of a server, of 0.6 s, raised `RanpoolSpoolBehind` for blocks that had long been delivered.

**Cause.** The first turn after the pause counted all of it as overdue, before the server had read the confirmations that waited.

**Fix.** One turn counts 2 ms at most. A disk that is really behind stays so from turn to turn, and is counted as before.

**Test.** `spool.Spool.IsNotBehindForAPauseOfItsServer`.

**Cost.** A server that gets a turn less often than every 2 ms counts less than the true time.
