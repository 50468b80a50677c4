# W6103: a needless page when a site crashes just after it was added

**Status:** mended

**Found by** `ranpool search`, in a schedule of disasters.

**How it showed.** The search said "named a false gap, with one failure domain harmed at most". A spare site is added, and its upper node crashes 8 ms later. The site then crashes too, and two servers restart. When all are back, `runs_in_doubt` stands, and the site's first two users end as unsettled. No block is lost: those users had sent nothing. It showed on 7 of 8 seeds.

A model that tested 0.8.0 showed it with no crash. A fresh site began a second run, since its MAC had released a user while it waited.

**Cause.** The ledger had recorded the site's first run, but the answer never reached the site. So the site came back with no users, just as after a reboot. The ledger cannot know whether its last answer arrived, and two restarted servers could not vouch for that run. Only the site knew that it had never served, and it did not say so.

| Option | Verdict |
| --- | --- |
| Let the search count this as a reboot | An excuse. The site's memory is whole, and the page is needless |
| The next start goes on with the same run id | Memory that is put back would repeat the names of copies, and so could drop a block |
| The ledger notes when a run may serve | That only moves the answer that may be lost |
| **The memory names its runs that ended while they waited** | Built |

**Fix.** A run that asks a ledger for its users or its warrant first writes its id into the kept memory, which has room for three. Its successors name those in `RunStart` and `FreedSamples`. The upper node settles them once it has recorded the successor, and the inquiry needs no witness for them. That also covers a run that waits after a drain.

**Why no loss hides behind it.** The claim is false only if the memory is a copy from before that run served. So the host's word, which lies apart from the memory and has its age, also has 30 bits of the latest such run. They are cleared before the run serves, and again by each ACK. Memory that was put back, or copied to another host, then names nothing. A snapshot of the whole host takes the word back too. That is [the known limit](../what-no-pool-can-tell.md), and raises the same ticket as for a site that serves.

`tests/model/streams.pml` has the rule under `-DWAITS`, and holds in 4,686,215 states. Without the rule it pages needlessly (`NO_UNSERVED`), and without the host's word it misses a loss (`NO_TAG`). With restores as well, a search of 100 s did not finish.

**What is left.** The page comes as before if the host has no such word, if the waiting site was stopped and not killed, or after four such crashes in a row that each reached an upper node and were not recorded.

**Stored formats.** The ids lie where releases before 0.7.0 kept other things. Those are never read as runs, since the host's word does not name them.

**Tests.** `search.Search.AnAddedSiteThatOnlyCrashesRaisesNoPage` on 8 seeds, and `ru.UnservedRuns.*`.
