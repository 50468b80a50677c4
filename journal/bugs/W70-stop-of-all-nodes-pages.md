# W70: stopping all nodes at once can page that a loss cannot be ruled out

**Status:** mended before any release had it

**Found by** a model that [recorded real processes](../record-check.md), with time stretched 12 and 20 times.

**How it showed.** All nodes got SIGTERM together, as the manual allows, while most attempts failed on a bad channel. After the next start the upper node paged. Nothing was lost.

**Cause.** A site with open blocks tries them for 200 ms before it seals its run. The upper node had delivered nothing for 40 ms, took the traffic for over, and had left.

**Fix.** A stopping upper node also waits for the sites that it hears to seal, within its 250 ms. `ranpool_sites_serving` counts them.

**Test.** `operate.Lingering.AnUpperNodeWithNothingToDeliverWaitsForItsSitesSeals`, and `upper.Runs.ASealCountsOnlyOnceAllThatTheRunMarkedHasComeAndFreesNothing` for the gauge.

**Cost.** An upper node that is stopped alone takes 250 ms also when its sites are idle, as it did under traffic.

**What is left.** A site cannot seal while an acknowledged block waits behind an open one. If that lasts through its 250 ms, and servers of two domains restart too, the upper node pages. Draining the site first avoids that. It is open as [W2604](W2604-faded-phone-pages-after-a-stop.md).
