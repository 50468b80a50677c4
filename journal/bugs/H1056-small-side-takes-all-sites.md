# H1056: the small side of a split took a healthy node's sites

**Status:** mended

**Found by** a model that tested the fixes for 0.7.1 on the real programs. 0.7.0 held.

**How it showed.** One server, an upper node and etcd were cut off from the rest. That node took a site that it could not hear, and none of its blocks was delivered while the split lasted.

**Cause.** Since [H703](H703-no-takeover-without-most-servers.md), a node without most servers holds back only if the other side shows a turn. That side had no store.

**Fix.** Such a node first asks the site, which answers only while its upper node is silent.

**Test.** `upper.Heirs.TheSmallSideOfASplitTakesNoSiteFromANodeThatCannotShowATurn`. H703's test now runs sites too.

**Cost.** While most servers and a site are all down, that site's dead upper node is not replaced for it.

**Rejected on paper.** To hear the site is not enough, since it may reach both sides.
