# O1903: `advance` can use up the versions of the map

**Status:** mended

**Found by** a model that tested the operator's tools on c8eddc58.

**How it showed.** After `pool advance DIR 4294967294`, which exited with 0, no change of the map was possible.

**Cause.** The option's range left no room.

**Fix.** It ends at 4,000,000,000. A bound that is relative to the store would not do, since an emptied store may be any distance behind the nodes.

**Test.** `membership.PoolCommand.AdvancesAMapPastTheVersionThatNodesKnowAndOnlyOnce`. With the fix undone, it failed, since `advance 4294967294` exited with 0.

**Cost.** None. A map that was advanced to the bound can be changed, but not advanced again.
