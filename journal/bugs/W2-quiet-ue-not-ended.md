# W2: after a site's crash a UE that had only downlink is not ended

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`quiet_ue_not_ended`).

**How it showed.** 40 of 40 blocks of the next UE were delivered as the dead one's. Now none is.

**Cause.** A place was ended only if it had sent a block.

**Fix.** If an earlier life had joined and the MAC has not kept its UEs, every place is ended.

**Test.** `fapi.OwnMac.UesThatHaveSentNothingAreEndedTooIfTheMacForgetsThem`, `faults.site_crashes_with_ues_that_had_only_downlink`.

**Cost.** The application hears an end for each place of such a site.
