# L90: one server that misses the fence gets a removed site its ACKs

**Status:** mended

**Found by** a model that looked for the cause of one failure in 16 plays of [L86](L86-fence-of-a-removed-site-is-forgotten.md)'s test on a loaded host, which lost 7 blocks in silence. That play was not traced.

**How it showed.** In a staged pool, a site was removed while it ran. Its owner heard of that map from the upper node, and was cut off before the users were ended. The site got ACKs after their end.

**Cause.** A `Copy` named the newest version that its sender knew to be saved, and not that of the site's view. So it passed the other holder's fence, and the proof excuses one silent domain.

**Fix.** A copy that an ACK may rest on names the site's view.

**Test.** `custody.Views.ARemovedSiteGetsNoAckThroughAServerThatMissedOnlyTheFence`.

**Cost.** A server that has just been added takes no such copy until it has heard the upper node, or the site has the new view.
