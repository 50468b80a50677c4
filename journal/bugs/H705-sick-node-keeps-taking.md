# H705: a sick upper node took a site from a healthy one again and again

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The healthy node lost and restored the site 19 times in 20 s, and delivered nothing.

**Cause.** The healthy node's new turn ended the sick one's refusal.

**Fix.** A turn ends no refusal. [The design](../failing-with-a-site.md) has the times.

**Test.** `Heirs.ASickNodeLeavesAHealthyOneInPeaceAndGetsItsSiteOnceItIsWell`.

**Cost.** A node that was sick for long gets its site back after up to 512 s, unless it is restarted or the map changes. Each try makes the holder read the ledger again.
