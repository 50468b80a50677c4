# H375: a new server splits a pool whose hosts are loopback addresses

**Status:** mended

**Found by** a model, which followed the manual on real processes, with time stretched.

**How it showed.** Three servers were at 127.0.0.10, .11 and .12, and `ranpool pool apply` added a fourth. Each node that started with the new configuration had another fingerprint than the running ones, and they refused each other. After a few restarts, no site had a block acknowledged until two servers were on the sites' side.

**Cause.** A server that `network.yaml` does not list was put on the first server's host whenever that was a loopback address. So the dealing of servers to hosts went from empty to 0, 1, 2, 0, and it is in the fingerprint.

**Fix.** `daemon/dealing.cpp`. Such a server joins the first one's host only if all listed servers are there.

**Test.** `Fingerprint.StaysWhenThePoolGainsAServer`.

**Wrong guess.** The new server had first been added at another server's host, and that was blamed. A second pool split without that mistake.
