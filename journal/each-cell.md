# Figures for each cell

**Problem.** Metrics and the report stopped at the site, whose sums hide one slow carrier among four. An engineer knows a cell by its name.

| where to count | |
| --- | --- |
| More names in the node's counters | an upper node has hundreds of carriers, and every shard of a server would fold counters that it never uses |
| All at the site, with the upper node telling it the SNR and the blank slots | new bytes on the fronthaul, only for monitoring |
| **A part of the node's memory of its own, with 128 bytes a carrier** | chosen. Each end counts what it already knows, and a server counts nothing |

Sites move, so an upper node has room for every carrier of the pool, and exports those for which it has had data.

**The SNR is a moving mean, and no sum.** A sum of decibels falls when they are negative, and Prometheus takes a falling counter for a restart.

**The report takes the SNR from the history,** at up to two bytes for each delivery. The rig's own channel would have cost nothing, but it knows nothing of a real radio.
Only delivered blocks have one, so a cell that decodes nothing shows no SNR. Its failures show it.
