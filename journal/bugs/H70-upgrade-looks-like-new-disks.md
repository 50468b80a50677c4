# H70: after an upgrade from 0.4.0 or earlier, one absent server keeps a rebooted site out

**Status:** mended

**Found by** a model that retested [L53](L53-backup-reuses-numbers.md)'s fix on real processes. No release had it.

**How it showed.** A pool of 0.4.0 was stopped, rebooted and upgraded, with one server still off. Its site served nothing, in 2 plays of 2.

**Cause.** Servers that knew no progress were taken to have lost their disks. Those releases wrote none.

**Fix.** The site waits only if the application's record shows a `Welcome`, which they did not note either.

**Test.** `custody.WithDisks.ASiteServesAfterAnUpgradeFromTheFourthReleaseWithOneServerOff`.

**Cost.** A backup from those releases has L53 as before. A server that could never write `NODE.progress` still counts as one with a new disk.
