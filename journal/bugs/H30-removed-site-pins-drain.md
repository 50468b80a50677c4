# H30: a removed site that runs keeps a server's drain from ending

**Status:** mended

**Found by** a model, on real processes (`removed_site_pins_drain`).

**How it showed.** `pool drain --wait` exited with 3.

**Cause.** The site got no new view, and went on naming the server.

**Fix.** The servers refuse a removed site's plans (L5).

**Test.** `custody.Rolls.ARemovedSiteThatStillRunsKeepsNoServerFromDraining`.

**Cost.** None.
