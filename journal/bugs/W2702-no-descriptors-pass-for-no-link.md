# W2702: a node without descriptors says that its network card has no link

**Status:** mended

**Found by** a model, as a lead.

**How it showed.** With no free descriptor, the watch over a sound interface logged that it had no link. It also set `link_down`, which fires `RanpoolNetworkFault`.

**Cause.** Listing the kernel's interfaces takes a socket. A list that could not be had passed for one without the card.

**Fix.** `Interface::read` throws then. The watch logs the real error once, and leaves the gauge as it was.

**Test.** `ops.Watch.ANodeWithoutDescriptorsSaysThatAndNotThatItsCardHasNoLink` fails without the fix. No whole node was run for it.

**Cost.** While the shortage lasts, `link_down` does not change. A link that is lost meanwhile shows as `hears_nobody`, which fires the same alert.
