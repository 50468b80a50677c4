# H1900: a drain succeeds though the heir cannot reach the site

**Status:** mended

**Found by** a model that checked clients' records against the promises.

**How it showed.** Two upper nodes shared their storage, and the unused path between upper-1 and site-0 was cut. `drain upper-0 --wait` succeeded, and upper-0 was stopped. The site then had no deliveries and, with `kept_mb: 1`, no ACKs. Every acknowledged block came once the path was mended.

**Cause.** `Succession::wants` took an offered site without asking whether that site answers this node.

**Fix.** An heir takes a draining node's site only if that site answers it, is removed, or has been given up. The holder gives a site up in the store if it does not answer the holder either, 100 ms into the drain. It keeps its claim and serves on until an heir has taken it. A stall of the holder or of the site got round this, which was [H2902](H2902-stall-in-a-waiting-drain.md).

To require an answer and nothing else was rejected. An heir cannot tell a cut path from a site that is down, so no drain would end while a site is down.

**Test.** `faults.draining_upper_keeps_a_site_that_its_heir_cannot_reach`, and `faults.upper_drains_while_its_site_is_down` for the other side.

**Cost.** A drain waits until some heir reaches each site that runs. With a site that is down, it takes 100 ms and one write to the store more.

**What it did not cover.** An answer counted for 250 ms, so a path that was cut that shortly before the drain still passed for open. That was [H2602](H2602-drain-just-after-a-cut.md).
