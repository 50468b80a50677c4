# L404: a block that nobody asks for stays without a holder

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Acknowledged blocks waited behind an open one while all servers and the upper node were lost. The site rebooted 0.4 s after they were back, which lost 62. By reading, the same held for any block while the upper node was away.

**Cause.** Only the upper node had third copies decoded again, and only those below a user's mark.

**Fix.** The site notes each ACK's holders (`ru::HolderWatch`). Once both have restarted, or been silent for 40 ms, it asks a server to hold the block. One that lacks it decodes it again, if there is room for a new block. After its own crash the site asks about all.

**Test.** `custody.Holders.*`.

**Cost.** One look-up for each ACK. If both holders restart in turn, or the site leaves both, a backlog may be decoded again though repair had saved it. Its records pass admission as before.

**Tried.** On paper: letting the upper node want blocks above the mark. That leaves out the time in which it is away.
