# S569: the only site that runs gives a rebooted office any time

**Status:** open

**Found by** the model that mended [H570](H570-one-live-site-is-not-followed.md).

**How it showed.** In a unit test, a starting server heard no other site and no node with the time for 1 s. It then took one site's word for a day ahead.

**Cause.** A site that lies looks just like one that alone has kept the pool's time.

**What a fix needs.** A record on the office's disks of how far the pool was ahead of their hosts.

**Test.** `protocol.Clocks/OneSitesWord.GivesNoStartingServerAFarTime`, whose last step is marked.

**Tried.** A bound of 5 s. An honest pool that was further ahead then had no service.
