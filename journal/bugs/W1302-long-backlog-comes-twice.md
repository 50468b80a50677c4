# W1302: a long backlog comes twice, after settled ends

**Status:** mended

**Found by** a model that checked the clients' record on the real programs.

**How it showed.** The upper node was away for 90,000 blocks of one site, which then rebooted. When a crashed holder came back, about 35,000 blocks came again, flagged as possible repeats.

**Cause.** Each block in doubt took an entry of the ledger, for its digest. Beyond 65,536 the lowest were erased.

**Fix.** At first a full ledger joined a run's consecutive digests into one span. That went with [the ledger's bound](../growing-ledger.md).

**Test.** `upper.Runs.ABacklogInDoubtComesOnceHoweverLongItIs`.

**Cost.** Each block in doubt keeps its entry of 64 bytes.
