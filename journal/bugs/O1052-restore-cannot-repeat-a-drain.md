# O1052: the steps after a restore could not repeat a removal

**Status:** mended

**Found by** a model that followed the manual on the real programs.

**How it showed.** A server had been drained, removed and stopped since the snapshot. The repeated `drain` timed out, and `remove` was refused.

**Cause.** The manual's step was wrong. Only a server that runs can say that it has drained.

**Fix.** The step now says to remove such a node with `--force`. The tester's script holds with that command, and no node is reported down.

**Rejected on paper.** Other nodes could report the drain from their memory of the map. But the server may have been added again unknown to them, and a false report would hide a loss.
