# L26: a site drops a block's last copy after four tries on a weaker decoder

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`weak_decoder_drops_last_copy`).

**How it showed.** 52 to 62 blocks were dropped before the server that could decode them returned. Now 0 of 7,249 are lost.

**Cause.** Two failures on each server of the present pair counted as proof that the samples were useless.

**Fix.** Samples are never dropped for failing. After the pair, each server of the view is tried in turn, with a rest that grows to 1 s. `recalls_failed` is logged, and pages.

**Test.** `custody.LastCopy.OutlastsAnyNumberOfFailuresUntilAServerOutsideThePairDecodesIt`, `faults.last_copies_meet_weak_decoders`.

**Cost.** If no server can decode a last copy, its user waits until one can, or until the site is removed.
