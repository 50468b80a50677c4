# L95: late blocks hid from the census that a restored ledger had lost earlier ones

**Status:** mended

**Found by** the search (`--kinds ledger`), before any release had the ledger, in 1 of about 12,000 schedules.

**How it showed.** A site and its application were both restored, and a server was cut off for 5 ms. Four acknowledged blocks were gone and nothing paged (simulated).

**Cause.** A server told the highest number that it had freed of a run. The restored ledger took that run's last blocks late and confirmed them before its first census was complete, so the highest freed was one that it listed. The model asks the servers in one step, and cannot show this.

**Fix.** A server keeps the highest freed for each run and each start of an upper node, the latest six a place.

**Test.** `tests/search/fixed/late-blocks-hide-a-restored-ledgers-loss.yaml`.

**Tried.** The first guess was that the server had forgotten the run, since it kept only two. Keeping six changed nothing.
