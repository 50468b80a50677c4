# L89: a server that was drained, called back and then removed counts as drained

**Status:** mended

**Found by** a model that tried the fixes of [W33](W33-drains-beside-an-absent-site.md) and [W35](W35-servers-closing-is-forgotten.md), on real processes. They caused it, and it was never released.

**How it showed.** A holder was drained while its site was cut from the upper node, and called back while that node was down. The site then rebooted, and both holders were destroyed and removed. 10 to 52 acknowledged blocks were lost with no gap, in 4 plays of 4. 0.5.0 names that loss.

**Cause.** The upper node carried "drained since" over to a removal, whatever lay between. That is sound only for a view that the site itself has closed.

**Fix.** The servers' closing excuses a removed server only if it went straight from drained to out, in the next version.

**Test.** `faults.drained_holders_are_called_back_while_the_upper_node_is_away_and_then_lost`.

**Cost.** W33's false alarm remains if two stopped servers are removed in versions that the upper node skips.
