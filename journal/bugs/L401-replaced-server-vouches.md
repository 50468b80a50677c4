# L401: a server whose folder is retired passes for a witness

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** A server was replaced during a split, while the upper node was down. The site, the replacement and the other holder lost their disks. The users ended as settled, and 763 blocks were lost with no page.

**Cause.** The old server had heard a peer all along, so it kept the life that the roll names. Nobody asked the map, which had retired its folder.

**Fix.** A server's answer to a census names its folder. `upper::Witnesses`, now the only place that says who can vouch, rules a retired one out. After a reboot or a removal, the census begins only once the store has been read again.

**Test.** `custody.Warrants.AServerWhoseFolderIsRetiredIsNoWitness`.
