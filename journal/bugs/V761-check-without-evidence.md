# V761: `check` errs where the history says too little

**Status:** mended

**Found by** a model that read the journal.

**How it showed.** If an outside application died before its first downlink block, no slot counted as blank (V63), and the run was held. Two more were seen in live runs. A server's clock drifted by 55 us, and 839 ACKs read as earlier than their second copies. A site whose state was rolled back was taken to break promise 1.

**Cause.** Blanks are estimated from what the application had handed in. `gather` knows one offset for each life of a clock, and nothing of a rollback.

**Fix.** A run is not held if its application handed in nothing and was away for over 0.5% of the slots. The drift was seen before servers recorded which copy caused each ACK, and `gather.Drift.*` shows that it now breaks no promise. A site that comes back with an old state no longer uses its old users' numbers. What was left was that its last unrecorded blocks counted as sent by no device. They now count as unverified, as after a reboot.

**Test.** `check.Downlink.OfAnOutsideApplicationThatDiedBeforeItsFirstBlockIsNotHeld` and `faults.site_that_was_rolled_back_is_no_breach`.
