# L106: a server that was replaced unknown to the upper node passes for a witness

**Status:** mended before any release had it

**Found by** a model that ported three fault tests of 0.6.0 to the ledger, on real processes.

**How it showed.** The upper node and a server were unplugged, and the server was replaced. The site, the replacement and the other server then lost their disks, and the old server returned. The users ended as settled, and 50 to 709 acknowledged blocks were lost with no page.

**Cause.** The old server answered from the boot that the roll had, so only one domain seemed harmed.

**Fix.** The replacement serves only once [the store has recorded it](../recorded-starts.md), and the upper node reads the store before it asks for witnesses.

**The fix of 0.7.0.** A server that had heard nobody for 100 ms took a new life. That paged for servers that were only cut off ([W2501](W2501-cut-off-servers-pass-for-restarted.md)), and is deleted.

**Test.** `faults.replaced_server_returns_to_an_upper_node_that_never_heard_the_other`, and the two `faults.both_holders_are_replaced_*`.

**Tried.** For that rule, 100 ms of air time, as 0.6.0 had it. A replacement now serves at once, so at a stretch of ten, one test still lost 56 blocks in silence.
