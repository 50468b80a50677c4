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

## The order of the search

Sites are busiest at different hours. The pool holds in every hour. The search begins with the hour in which they bring the most work together, which is `day.worst_hour` in the answer and the load in `sized.yaml`. It then plays the answer in the other hours, and searches again with any that fails. The margin is added to what the searched hours need. Each box is sized for the hour of its own site's most work.

A pool deals its sites to servers once, and not every hour. The search deals them by the load in `sized.yaml`, so give that file to `ranpool configure`.

Traffic is random, so a size that held can still fail in another run. If all hold, 10 runs assure 74% of runs, 20 assure 86%, and 60 assure 95%. An hour that is far from the limits may get only a third of `--runs`.

The estimate leaves out the moment of the crash, and tends to be low. On seven networks of 12 to 48 sites, its link was 5 to 25% below that of a search.
