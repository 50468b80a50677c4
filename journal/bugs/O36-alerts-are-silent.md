# O36: alerts are silent at long scrape intervals, and for a dead cell or downlink

**Status:** mended in 0.7.0

**Found by** a model that played the rules with promtool.

**How it showed.** Five paging alerts never fired at a scrape interval of 30 s. A site whose every block failed raised none, and no rule read the downlink.

**Cause.** A rate needs two samples in its window, and the windows were 15 to 60 s. `SiteUnserved` counted only missed attempts.

**Fix.** Each short rate falls back on the last two samples. Wider windows were not used, since they would make every alert minutes later at the usual interval of 1 s, and stretch a failover past the wait. New alerts watch a cell that decodes nothing, stalled delivery and the downlink. A site counts its failing carriers, since its sums hide one beside three that work.

**Test.** `alerts` plays a fault for every alert at scrape intervals of 5 to 60 s, and `rx_data.FailingCarriers.*`.

**Cost.** An alert that falls back on two samples can outlast a dead node by 3 minutes.
