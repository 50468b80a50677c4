# Sizing for a day

**Problem.** `size` played every carrier's busy hour at once. That hid the part of the pooling gain which comes from offices and homes peaking apart.

| option | |
| --- | --- |
| Search each of 24 hours | 24 times the work, for one answer |
| Pick the hour with the most PRBs | a PRB with four antennas and two layers costs several times one with two and one |
| **Price each kind of carrier once, and pick the hour with the most work** | chosen. The prices are the estimate's |

The link can peak in another hour than the cores. A second search for it would double the time, so each direction's loads are raised to its own worst hour instead. That can only overstate the cores.
A site's own link peaks in the site's own hour, which the pool's runs do not play. That is left as a stated limit.

**A `busy_hour` says nothing of the other 23.** No measured curve was at hand, so the shape is a cosine, and every answer says that it is made up.
Its floor is 40%, which is too high for a night. But the answer depends on the hours between two peaks, and there a lower floor would promise a gain that nobody has measured. `--hours` takes the operator's own counters in its place.

For 240 made-up sites with four mixed carriers each, the worst hour has 80% of the work of all sites' own peaks.
The estimate went from 10 x 14 cores and 426 Gbit/s, with any server up to 16 cores, to 8 x 16 and 324, with servers of 16.

**No price has a default.** A made-up price would be quoted as a result. A total that lacks an item which the other side's has is null for the same reason.
