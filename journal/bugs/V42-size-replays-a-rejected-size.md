# V42: `size` plays on at a size that cannot hold, and names neither the MTU nor one site

**Status:** mended

**Found by** a model that sized a town's network.

**How it showed.** It spent 903 s on a size that it had just rejected. For three sectors at an MTU of 1500 it said only that something other than cores was in the way.

**Cause.** By reading, since the run was not kept: a size that failed its final runs was judged again with no reserve, and that step played all of its runs whatever they showed. The larger sizes that it tried meanwhile were not printed. With no answer, it still waited to size each site's box.

**Fix.** Every step stops once it cannot hold, and is printed. The worst run of the last size that failed is played again with jumbo frames, and with its worst site alone.

**Test.** `sizing.Sizing.StopsPlayingASizeOnceItCannotHold` and `Trials.NameTheMtuAndTheOneSite*`.

**Cost.** The `confidence` of a size that failed is of fewer runs. Each limit is judged from one run, and a site alone has a draw of its own.
