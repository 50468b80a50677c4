# W3: a site that restarts with its clock behind airs stale slots again

**Status:** mended

**Found by** a model, in simulated cases and on the real programs (`sim-loss-downlink-replay-after-reboot`, `sim-loss-aired-twice-after-crash`, `known-stale-downlink`).

**How it showed.** Replayed downlink was aired, or a slot twice.

**Cause.** The gate judged a slot's freshness by the site's own clock alone.

**Fix.** A slot airs only if its manifest echoes the site's present boot: see [clock steps](../clock-steps.md).

**Test.** `ru.Gate.WhatWasMeantForAnotherStartIsNotAired`, and the case `sim-loss-downlink-replay-after-reboot`.

**Cost.** After a site's start, its downlink is blank until the upper node has heard it.
