# H295: a site stays with a server that loses only large packets

**Status:** mended

**Found by** a model that tested what it had not written.

**How it shows.** A live server lost a tenth of its packets of over 1,000 bytes, both ways. In two runs of 0.6 s of stretched air time, about 3% of the site's attempts were missed, and about 260 downlink slots were blank. None of 66 exams found the server sick.
Bit errors on a bad cable hit large packets most, so this is a likely kind of fault.

**Cause.** An exam's pings are small. A server that was found by chance also passed its retrial, and got the site back.

**Fix.** If exams find nothing and the trouble goes on, a slow exam with full pings follows. A server that fails it must pass one. See [sick servers](../sick-servers.md#pings-that-measure-the-path).

**Test.** `faults.site_leaves_a_server_that_loses_only_large_packets` and `ExamOfSizes.KeepsOutAServerThatLosesOnlyLargePacketsUntilItIsWell`.
