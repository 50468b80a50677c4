# H2307: a site that crashes just after a server's drain waits for the store

**Status:** mended

**Found by** a model that ran the tests on a busy machine.

**How it showed.** `membership.PoolCommand.GrowsUnderLoadByServersAndSitesThatBringTheirAddresses` drains three servers, freezes etcd and restarts a site. With five copies of it on five CPUs, that site got no ACK in 9 of 10 runs. Nothing was lost.

**Cause.** `drain --wait` ends when the servers have handed their blocks on. The ledger's roll keeps them until the site has confirmed one without them, which takes some reports and a sync. If the site is silent for 20 ms before that, `SiteLink` withdraws its warrant, since such a server could be called back and serve it unheard. A new warrant takes a turn in the store. In an experiment without that withdrawal, 5 of 5 such runs passed. With a wait for the site's ACKs between the drain and the crash, 15 of 15 did.

**Fix.** By [the rule of confirmed changes](../confirmed-changes.md), a drain is done only when each running site holds a roll that lacks the server. Such a site can take no ACK from it, even if it is called back. So the upper node has no cause to withdraw the warrant, and does so only for a site that has not confirmed.

The drain does not wait for the roll to be closed, which would make it wait for the application's sync.

**Test.** `faults.site_that_crashes_just_after_a_drain_needs_no_store` is unmarked and unchanged. The test that found the bug has lost the wait that it was given. `ConfirmedRolls.ADrainWaitsForASiteThatLacksTheNewRoll` and `ConfirmedRolls.ASiteThatCrashesAfterADrainKeepsItsWarrant` have one half each.

**What it does not cover.** A site that is down during the drain, or whose upper node is, gets no new roll. If it is silent when that node learns of the drain, it needs the store, as [the limits](../../docs/limits.md) say.
