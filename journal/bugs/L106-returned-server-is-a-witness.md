# L106: a server that was replaced unknown to the upper node passes for a witness

**Status:** mended before any release had it

**Found by** a model that ported three fault tests of 0.6.0 to the ledger, on real processes.

**How it showed.** The upper node and a server were unplugged, and the server was replaced. The site, the replacement and the other server then lost their disks, and the old server returned. The users ended as settled, and 50 to 709 acknowledged blocks were lost with no page.

**Cause.** The old server answered from the boot that the roll had, so only one domain seemed harmed.

**Fix.** A server that has heard nobody for 100 ms takes a new life, and a roll names a boot together with its life. Where time is stretched, that is 100 ms of wall time, and 20 ms of air time at least.

**What is left.** A replacement that starts, serves and dies within that span, or while the old server still hears somebody, is not noticed. Both break [the assumptions](../../docs/guarantees.md) on replaced nodes.

**Test.** `faults.replaced_server_returns_to_an_upper_node_that_never_heard_the_other`, and the two `faults.both_holders_are_replaced_*`.

**Cost.** A server that outlives all of its peers by that long counts as restarted. If its site has rebooted too, the upper node may page needlessly.

**Tried.** 100 ms of air time, as 0.6.0 had it. A replacement now serves at once, so at a stretch of ten, one test still lost 56 blocks in silence.
