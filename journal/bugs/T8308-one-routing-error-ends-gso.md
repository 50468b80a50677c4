# T8308: one routing error ends GSO for good

**Status:** mended

**Found by** a model that compared 0.8.0 with the manual pages of Linux.

**How it showed.** After a blackhole route had stood for a moment, a server sent no segmented packet again, where it had sent 315 to 323 in 3 s.

**Cause.** Any EINVAL for a train was taken for a card without GSO.

**Fix.** Trains pause only if the same bytes then go out as plain packets, and are tried again after 1,000 flushes.

**Test.** `live.Sender.SendsTrainsAgainAfterAnErrorThatHasPassed`.

**Cost.** A card without GSO has the trains of one flush in 1,000 refused and sent again.
