# L21: a replaced upper node takes the blocks from its replacement

**Status:** mended

**Found by** a model, on real processes (`replaced_upper_returns`).

**How it showed.** The replacement lacked about 900 blocks.

**Cause.** As in L2.

**Fix.** As in L2: the first server that it reaches tells it, and it stops before anything is confirmed.

**Test.** `faults.replaced_upper_node_returns`, and `incarnations.EveryKind/Replaced.*`.

**Cost.** As for L2.
