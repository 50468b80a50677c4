# L119: a drained server that was called back unseen is still excused

**Status:** mended

**Found by** a model that ported the fault tests to the [ledger](../ledger.md). No release had it.

**How it showed.** Two servers were drained. While the upper node was away they were called back, took blocks, died with the site, and were removed by force. Seven acknowledged blocks were lost, with settled ends and no page.

**Cause.** The roll noted only that a server had drained, and the map only that it was out.

**Fix.** The map dates each server's last call into service, and the roll's note of a drain has that date. A note with another date excuses nothing. Treating every removal as harm would also have mended it, but would page for each server that is retired while a site is off.

**Test.** `faults.drained_holders_are_called_back_while_the_upper_node_is_away_and_then_lost`.
