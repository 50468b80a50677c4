# V760: the rig-late rule may excuse a slot that the pool made late

**Status:** mended

**Found by** a model that read the journal.

**How it showed.** By reading V302. A delay of the switch emulator excused the missed slots of every site, and a delay of its uplink excused blank slots. A late site was excused even if its server had given the samples a longer window.

**Cause.** The history had neither whose packets the switch held up, nor the window.

**Fix.** The switch records each late batch with a bit for each site that had a packet in it, and the direction. A missed attempt records how much longer its window was. Both checkers count only a site's own delays, from the end of its true window. Both fields come last in their records, so earlier histories read as before, and are judged as before.

**Test.** `check.RigDelay.OfTheSwitchExcusesNoSite...`, `OfPacketsFromASite...` and `SamplesThatLeftWithinALongerWindow...`, and `switch.HeldUp.*`.

**Cost.** Up to one record for each 64 sites in a late batch, where there was one.

**Rejected.** A record for each site would overflow the history of a switch that stays behind.
