# S569: the only site that runs gives a rebooted office any time

**Status:** mended before any release had it

**Found by** the model that mended [H570](H570-one-live-site-is-not-followed.md).

**How it showed.** In a unit test, a starting server heard no other site and no node with the time for 1 s. It then took one site's word for a day ahead.

**Cause.** A site that lies looks just like one that alone has kept the pool's time.

**Fix.** The office believes a lone site only as far as [its own disk says](../saved-lead.md) that the pool was from its host's clock. If nothing backs the site after 1 s, the office takes its own host's time, provided that the site's host shows it too. Otherwise it waits, and is not ready, until a second site starts or the hosts' clocks agree.

**Test.** `protocol.Clocks/OneSitesWord.GivesNoStartingServerAFarTime` and `CountsAtAStartingServerOnlyAsFarAsItsDiskBacksIt`, and `faults.office_that_has_lost_the_pools_lead_takes_its_hosts_time_beside_one_site`.

**Cost.** If the whole office has lost its disks too, an honest lone site stands still for as long as the pool was ahead.

**Tried.** A bound of 5 s. An honest pool that was further ahead then had no service.
