# W508: after a takeover, slots that did not air are never told

**Status:** mended

**Found by** a model that unplugged one of two upper nodes that share storage.

**How it showed.** Half of the first node's slots that did not air got no `downlink_blank`.

**Cause.** The site's answer did not say whose slot had aired.

**Fix.** The site remembers each slot's submitter, and tells any other that nothing of its own aired.

The first fix told slot 0 as blank, since an unused entry has that number.

**Test.** `ru.PoolsFirstSlot.IsToldAsAired` and `ru.Gate.AnUpperNodeIsNotToldThatAnothersSlotWasItsOwn`.

**Cost.** None.
