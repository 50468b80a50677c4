# T1653: an upper node that is cut off from a site alone keeps it, beside a healthy node

**Status:** mended

**Found by** a model that checked the records of real processes.

**How it showed.** With shared storage, only the path between upper-0 and site-0 was cut. Nothing of that site was delivered, and once `kept_mb` was full it got no ACK. Upper-1 reached everybody and never took it.

**Cause.** Only the servers' word made a node absent, and they still heard it.

**Fix.** Each upper node that shares its storage sends each site a `Knock` every 100 ms. The holder's says whether it gets the answers, so a cut in either direction shows. The site answers whether a holder has said so in the last 250 ms. A node that hears "no" for 350 ms takes the site, and each later candidate waits 200 ms more. The site's home takes it back once the site answers it again.

**Options that were not built.**

- The site's `Pulse`, which says that its upper node is silent. A holder that does not hear the site still greets it. And one that reads a long ledger is silent, so the nodes would take the site from each other without end.
- The holder gives up a site that it does not hear. It cannot tell that from a site that is down, which would then pass from node to node.
- The site calls the other nodes. After a restart it does not know that they share storage.

A first version also kept a node from taking back a site that was down, and that it had given up for an error. The tests of T1651 showed that.

**Test.** `faults.upper_that_is_cut_off_from_its_site_alone_loses_it` failed without the fix. `upper.Heirs.ANodeThatIsCutOffFromOneSiteLosesItOnceUntilThePathIsBack` has each direction, and the two tests after it check that nothing else moves.

**Cost.** Ten small datagrams a second each way, between each such upper node and each site. A cut-off node that restarts, or is given the site by a move or a drain, takes it, and loses it again only to a node in service.
