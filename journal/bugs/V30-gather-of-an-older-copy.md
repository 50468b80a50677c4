# V30: `check` names a loss when `gather` has only an older copy of one folder

**Status:** open for a copy from a node's last 60 ms, and mended for an older one

**Found by** a model that tested the operator's tools.

**How it showed.** One host's folder was copied in mid-run, and gathered with the others' final folders. With the upper node's, `check` said that 772 acknowledged blocks were lost in silence. With the site's, it broke `one_outcome` about 770 times. Nothing was lost.

**Cause.** `gather` asked that each life be there ([V25](V25-gather-without-a-first-host.md)), and not that the last one reach to when it was heard. No later life says where the node had got to.

**Fix.** `gather` is exit 2 if the last life of a site or an upper node was heard for longer after its history ends than a crash explains: 40 ms of wall time and 20 ms of air time. The checker accepts nothing more. What a server's history lacks counts as unverified, as before.

**Test.** `OlderCopy.*` in `tests/rig/gather`. One of them plants a loss behind a crash, which is still exit 1. `FromAnUpperNodesLastMomentsShowsNoLoss` shows what is left, and is marked as open: such folders are just those that a real loss leaves.

**Cost.** A run cannot be checked if such a node died for good while its disk lagged by more than that. A copy from within that time looks like a crash, so the blocks of those moments can still read as a breach.
