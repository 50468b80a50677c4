# O15: a host whose address is on `lo` passes the MTU check with a narrow card

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** With a card of 1500 and `fronthaul.mtu` 9000, `--dry-run` said that all was in order. 0.3.0 exited with 2.

**Cause.** Since H5's fix, `mtu_towards` took the MTU of the interface with the source address, which need not be the one that packets leave by.

**Fix.** It asks the kernel for the route's interface (`Interface::towards` in `live/card.cpp`).

**Test.** `faults.narrow_card_is_refused_with_the_address_on_loopback`.

**Cost.** One netlink question for each peer, at the start.
