# H1904: servers wait for the time while all sites are off

**Status:** open

**Found by** a model that tested the operator's tools on c8eddc58.

**How it showed.** After a blackout with all sites left off, the servers said that they waited for a peer to tell them the time. About 130 spooled blocks were undelivered after 30 s, in three plays of three. In another, they came once the sites had been drained and removed by force.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** None is marked.
