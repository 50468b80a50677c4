# W207: `gather` dated one upper node's deliveries by what another had heard

**Status:** mended

**Found by** a model, which read a release time of 0.6 s in the report of a takeover. No release had it.

**How it showed.** A site went from upper-0 to upper-1 and back. All that upper-1 had delivered for it was dated at the end of the run. The report's delivery times were wrong, and `check` could not have seen a delivery there that came before its ACK.

**Cause.** `gather` dates a delivery no earlier than the site's last report that the node had heard. It kept one such time for each site, and reads the upper nodes one after the other.

**Fix.** It keeps one for each site and upper node.

**Test.** `GatherTest.ADeliveryIsNotOrderedByWhatAnotherUpperNodeHeard`.
