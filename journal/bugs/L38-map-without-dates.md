# L38: a site that comes back in a map with no dates does not join again

**Status:** mended

**Found by** a model, on real processes (`readd_without_since`).

**How it showed.** 2 to 8 blocks were lost in silence, after a restored store or a command of 0.3.0.

**Cause.** Only a rise of `since` made a site join.

**Fix.** The upper node dates such a change itself, and L1's guards apply. The map has format 2, which 0.3.0 refuses.

**Test.** `custody.Views.AStoreThatHasLostItsDatesStillMakesASiteJoinAgain`.

**Cost.** 0.3.0 cannot read a map that this release has changed.
