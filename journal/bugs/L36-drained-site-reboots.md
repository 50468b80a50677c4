# L36: a drained site that reboots without the map serves again

**Status:** mended

**Found by** a model, on real processes (`drained_site_reboots`).

**How it showed.** After a plain `pool remove`, about 1,150 acknowledged blocks were dropped.

**Cause.** Only the site's own map ordered it out, and nothing fenced a removed site.

**Fix.** Its view says that it is drained, which bars it while it has no map. The servers fence it as in L5.

**Test.** `custody.Views.ADrainedSiteThatHasNoMapIsBarred`.

**Cost.** None.
