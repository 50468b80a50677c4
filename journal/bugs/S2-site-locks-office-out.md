# S2: one datagram under a site's key shuts an office node out

**Status:** mended

**Found by** a model, on real processes (`site_key_locks_office_out`).

**How it showed.** After its next restart the node served no site.

**Cause.** A site's word could set its life to any number.

**Fix.** A site's word changes nothing. The node answers that it is running, echoing the site's boot and round, and that site alone takes it at its lower life. Likewise, the version in a site's plan now counts only for that site.

**Test.** `incarnations.Office/SitesWord.*`, and `incarnations.Site.TakesAnOfficeWhoseLivesHaveAllGoneBack`. The script that found it was given the message's new layout.

**Cost.** At that site, such a start's datagrams pass the filter for replays, and are left to the protocol.
