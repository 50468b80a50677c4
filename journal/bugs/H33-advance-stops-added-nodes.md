# H33: `pool advance` stops nodes that were once added while an upper node is away

**Status:** mended

**Found by** a model, on real processes, while it tried the fixes of L2, L21 and L39.

**How it showed.** No ACK until the upper node read the map.

**Cause.** It dated every addition anew.

**Fix.** It dates only removals anew. The upper node keeps its own dates (L38).

**Test.** `membership.Stores/StoreTest.AdvancingAddsNobodyAnew`.

**Cost.** None.
