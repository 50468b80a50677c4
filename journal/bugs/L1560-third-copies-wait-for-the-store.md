# L1560: servers that return before the store take no third copies

**Status:** mended

**Found by** a model that tested 0.7.1 on real processes, before its release.

**How it showed.** All servers restarted while etcd and the upper node were away, and held nothing a second later. The site then rebooted, and 218 of 1,997 acknowledged blocks were lost. An alert fired.

**Cause.** The fix of [S850](S850-revoked-key-while-the-store-is-away.md) had such servers ignore every site. A second cause lay behind it. A site offered its copies only to an owner that it heard, and left a silent owner for a server that cannot acknowledge only while it offered copies.

**Fix.** A server that does not know the revocations hears the sites, and refuses only their new uplink. A site offers its copies while it hears any server.

**Test.** `faults.servers_that_return_before_the_store_take_the_third_copies` and the one after it.

**Cost.** Until it is told, a server that missed a revocation also takes third copies under that key, for that site's users. It cannot tell them from true ones.
