# V761: `check` errs where the history says too little

**Status:** open

**Found by** a model that read the journal.

**How it showed.** If an outside application dies before its first downlink block, no slot counts as blank (V63). Two more were seen in live runs. A server's clock drifted by 55 us, and 839 ACKs read as earlier than their second copies. A site whose state was rolled back was taken to break promise 1.

**Cause.** Blanks are estimated from what the application had handed in. `gather` knows one offset for each life of a clock, and nothing of a rollback.

**Tried.** One simulated reboot with an old state kept promise 1. The drift was not played again. Counting every unasked slot as blank was rejected in V63.

**Test.** `check.Downlink.OfAnOutsideApplicationThatDiedBeforeItsFirstBlockIsNotHeld` shows the first.
