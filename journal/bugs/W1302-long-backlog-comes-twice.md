# W1302: a long backlog comes twice, after settled ends

**Status:** mended

**Found by** a model that checked the clients' record on the real programs.

**How it showed.** The upper node was away for 90,000 blocks of one site, which then rebooted. When a crashed holder came back, about 35,000 blocks came again, flagged as possible repeats.

**Cause.** Each block in doubt took an entry of the ledger, for its digest. Beyond 65,536 the lowest were erased.

**Fix.** A full ledger first joins a run's consecutive digests into one span. That still lists each copy. Only another run's copy of such a block can no longer be recognised, as before. A ledger that is full of other spans still forgets its lowest numbers, which is [W1304](W1304-full-ledger-forgets-ended-users.md).

**Test.** `upper.Runs.ABacklogInDoubtComesOnceHoweverLongItIs`.

**Cost.** None until a ledger is full.
