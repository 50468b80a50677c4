# L18: nodes obey a map that goes back, and serve with none

**Status:** mended

**Found by** a model, on real processes (`map_goes_back`).

**How it showed.** 220 to 1,100 blocks were named as lost while two servers held them.

**Cause.** No version was compared or kept.

**Fix.** The [proof by views](../views.md): the upper node saves the map with the cursors, a follower takes no older one, and the site is the fence.

**Test.** `tests/faults/test_map_store.py`.

**Cost.** A restored store needs `ranpool pool advance`.
