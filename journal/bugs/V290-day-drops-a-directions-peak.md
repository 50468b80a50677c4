# V290: `size` may leave out most of a direction's peak

**Status:** mended

**Found by** a model that tested what it had not written.

**How it showed.** With `--hours`, a site had 80% up and nothing down at 03:00, and 60% down in every other hour. The pool was sized with no downlink. With a little downlink on one of two carriers, it got 100% on that one, for 90% on both.

**Cause.** The worst hour's loads were raised by a factor, which leaves zero as it is, and stops at a full carrier.

**Fix.** Such a direction takes the loads of its own busiest hour.

**Test.** `sizing.Day.HasTheLinkOfAnHourThatNoFactorReaches`.
