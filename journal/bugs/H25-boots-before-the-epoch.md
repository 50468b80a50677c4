# H25: a node whose host boots before the epoch sleeps

**Status:** mended

**Found by** a model that rebooted hosts with wrong clocks, before this release.

**How it showed.** A site or an upper node whose host was a day behind served nothing, and said nothing.

**Cause.** A node waited for slot 0 by its host's clock, and discarded all datagrams meanwhile.

**Fix.** The wait also ends at a datagram that is sealed for this pool, whatever its fingerprint. An upper node pings four of its sites in turn every 20 ms, since nobody else need speak first to a site. A host's time that is years before slot 0 is no advice, and its node's pongs stay usable.

**Test.** `tests/faults/test_flat_battery.py`.

**Cost.** In a new pool, one host whose clock is ahead starts the others early.
