# C3: a stalled disk or node makes a run report a loss that did not happen

**Status:** mended

**Found by** CI. A model traced it.

**How it showed.** In `cases.live-server-crash-while-upper-away`, a disk that was frozen for a second overflowed a site's history ring, which is exit 3. Once, an upper node that stopped for 0.6 s made the report say "DATA LOST" of 6,352 blocks that servers held.

**Cause.** One thread of low priority both emptied the rings and wrote to the disk, and a ring holds about half a second of refusals. And the drain gave up after 0.3 s without progress, even if a node had not run in that time.

**Fix.** Under `ranpool run`, a thread that touches no file moves the rings into memory, up to 2 GB, and another writes that out. The drain counts a standstill only while every node takes its turns. A node that has had none for 10 s of wall time has gone, and is not waited for.

**Test.** `launch.Archivist.ADiskThatStallsCostsARunNoEvents`, which blocks the file with a lease, and `launch.RunTest.TheDrainWaitsForANodeThatItsHostHoldsUp`.

**Cost.** The launcher copies each record once more, and holds in memory what the disk is behind by.
