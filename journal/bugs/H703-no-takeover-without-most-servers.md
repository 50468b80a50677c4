# H703: no upper node was taken over while half of the servers were down

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Two servers of four carried all traffic, and a crashed node's site stayed blank.

**Cause.** A node was fit only while it heard most servers, so that the halves of a split pool would not take sites from each other for ever.

**Fix.** A node is fit if it hears more than half as many servers as any other, which each server judges from the pulses. A split shows in the map's store, where a node that seems absent takes turns. One that lacks most servers then takes nothing for 35 s, or until it hears of that node. A holder that misses a server and an upper node takes a turn every 30 s, which renews that.

**Test.** `Heirs.ADeadNodesSitesAreTakenThoughMostServersAreDown`. Two tests beside it show that splits move each site once.

**Cost.** Without most servers, a takeover begins after 106 ms. A node that holds no site can take sites once before it learns of a split. If the larger half's node dies during a split, its sites wait up to 35 s.

**Tried.** On paper: to call every node fit that hears a server. One that hears a single server of ten would then keep its sites.
