# V40: lateness is excused although the site could have left its server

**Status:** mended

**Found by** a model that cut one server off for 70 us in every 730.

**How it showed.** 2.3% of the slots were late, and the run exited with 0 (simulated). It now exits with 1; see [H81](H81-sites-stay-with-a-lossy-server.md).

**Cause.** Any partition that named a server excused every site, for as long as it lasted.

**Fix.** A partition excuses its first 20 ms, unless the same nodes were cut off within the second before. After that it excuses only a site that is left with no two servers.

**Test.** `check.OnTime.IsExcusedOnlyByWhatCanHaveCausedTheMiss`, `AServerThatIsCutOffAgain*` and `verdicts.LossyServer.ExcusesNoLateness`.

**Cost.** The first 20 ms are excused at every site, since the history does not say which servers a site had.
