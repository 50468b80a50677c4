# W3500: a busy site skips plans, and no counter shows it

**Status:** mended

**Found by** a model that ran an OCUDU gNB with three full cells at true time.

**How it showed.** 3% of the DU's PUSCHs were missed with no reason, while the site counted a twentieth as many misses.

**Cause.** After a turn of over a slot, the site planned only the newest slot. Sending three full cells takes about a millisecond, just when the next plan is due under `DDDSU`. The MAC was never asked for the skipped slot, so there was no attempt to count.

**Fix.** The site sends each plan whose slot has not begun, and counts the rest in `plans_skipped`. The DU's client gives such a PUSCH a reason. A life's first turn still plans only the newest slot, since the last life may have planned the others.

In that model's trial of the first part, unserved PUSCHs fell from 3% to 0.3%. That was not measured again. Its limit of 250 us on a turn was left out, since one pair of runs was all that spoke for it.

**Test.** `ru.Uplink.ABusySiteSendsEachPlanWhoseSlotHasNotBegunAndCountsTheRest` and `du.BusySite.ServesAPuschWhoseSlotHasNotBegunAndSaysWhyItMissedAnother`.

**Cost.** A late plan leaves its server less time to answer.
