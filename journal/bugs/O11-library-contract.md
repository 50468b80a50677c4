# O11: two small departures from the library's contract

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`load`).

**How it showed.** A PDU that broke a rule got `kRefused` while its place was being ended. A slot that ended during `transmit` was told as uncertain.

**Cause.** The end was tested before the rules, and the header did not name the second case.

**Fix.** A wrong allocation now gets `error_indication` there too. A number is not judged then, since the MAC cannot know that its UE has ended. The header names the uncertain slot.

**Test.** `fapi.OwnMac.AUeIsNotCalledSafeAfterTheStateIsLostOrItWasEndedUnasked`.

**Cost.** None.
