# W15: Ues::is_safe is true of UEs whose blocks the application lacks, once node-state is lost

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`is_safe_after_lost_state`).

**How it showed.** 21 wrong answers, to a MAC that had kept its UEs.

**Cause.** A zeroed window, or one that had just been ended, looked like a UE with nothing sent.

**Fix.** It is false until such a site serves, and for a place that was ended while it was not safe, until the MAC is told.

**Test.** `fapi.OwnMac.AUeIsNotCalledSafeAfterTheStateIsLostOrItWasEndedUnasked`.

**Cost.** None.
