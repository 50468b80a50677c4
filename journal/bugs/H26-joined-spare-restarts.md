# H26: a joined spare that restarts while the map is away serves nobody

**Status:** mended

**Found by** a model, on real processes (`spare_forgotten_without_map`).

**How it showed.** Two live servers gave no ACK.

**Cause.** As in L37.

**Fix.** As in L37.

**Test.** `faults.joined_spare_restarts_while_the_map_is_away`.

**Cost.** None.
