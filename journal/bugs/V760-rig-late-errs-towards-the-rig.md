# V760: the rig-late rule may excuse a slot that the pool made late

**Status:** open

**Found by** a model that read the journal.

**How it showed.** By reading V302. A delay of the switch emulator excuses the missed slots of every site. A late site is excused even if its server had given the samples a longer window.

**Cause.** The history has neither whose packets the switch held up, nor the window.

**Tried.** Nothing yet. Both need new records in the history.

**Test.** `check.RigDelay.OfTheSwitchExcusesNoSiteWhosePacketsPassedMeanwhile` shows the first.
