# T5: two servers that do not hear each other both spend a site's link share

**Status:** mended

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** In a surge the switch's queue was full within 10 ms of the cut, and about 100 admitted slots were late.

**Cause.** The standby brought a site's share whenever the owner was absent to it, and the owner brought it too. The downlink had the same mistake.

**Fix.** In both directions, the standby brings the share only once the site's plan says that it does not hear its owner either. Until then it answers out of its own sites' share and the dealer's.

**Test.** `cases.sim-server-pair-cut-in-surge`.

**Cost.** After a crash, the dead server's share of the link is unused for the four slots or so in which its sites notice.
