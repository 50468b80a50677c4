# O661: with one site, its wrong clock was blamed on every other host

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** The site was 400 us ahead, and `RanpoolClockOffset` named three servers and the upper node.

**Cause.** The site measured itself against the servers' corrected time, which follows an only site.

**Fix.** An only site measures itself against most of its servers' hosts. The rule adds its offset to those of the other nodes, which measure themselves against it.

**Test.** `faults.only_site_shows_that_its_clock_is_the_wrong_one`, and a case in `tests/rig/operate/alerts_test.yml`.
