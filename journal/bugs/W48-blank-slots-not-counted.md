# W48: the metrics miss blank downlink slots

**Status:** mended in 0.7.0

**Found by** a model that throttled a site's port, with time stretched.

**How it showed.** The site lost a fifth of its downlink while `ranpool_downlink_blank_total` stayed 0. So it did with the upper node dead.

**Cause.** The upper node asked what had aired only if its application wanted to know, and nobody counted for a dead one.

**Fix.** It always asks, and counts rejected slots too. The site counts what was never handed in. [blank-slots](../blank-slots.md) has the options.

**Test.** `rx_data.BlankCounts.*`.

**Cost.** Two small datagrams for each site every 8 ms.
