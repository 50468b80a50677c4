# H2203: a site that crashes just after a server's drain needs the store

**Status:** open

**Found by** a model, which ran `membership.PoolCommand.GrowsUnderLoadByServersAndSitesThatBringTheirAddresses` four times at once on a busy machine. It failed 7 of 8 times.

**How it showed.** A site that was restarted right after `drain --wait`, with etcd frozen, got no ACK until etcd was back. Nothing is lost.

**Cause.** The upper node withdraws the [warrant](../warrants.md) of a site that has been silent for 20 ms while its roll has a drained server. The drain ends before the site has closed a roll without that server. A new warrant needs the store. In the test, 20 ms are 500 ms of wall time, and the restart took 322 to 588 ms. With the site kept down for 1.5 s more, 4 of 4 runs failed, and none of 8 if the site had first got 100 more ACKs.

**Fix.** None yet, and none was tried. The withdrawal guards against a server that is called back and restarts unheard, so it must stay. A drain could end only once the running sites have closed such a roll.

**Test.** `faults.site_that_crashes_just_after_a_drain_needs_no_store`, which is marked. The test that found it met this window by chance. It now lets the site serve on before the restart, so that demand is left to the marked test.
