# W1304: a full ledger forgets blocks, and an old copy then comes again

**Status:** open

**Found by** the model that mended W1302.

**How it showed.** In a staged test. It takes more spans than a site's ledger has entries, 65,536 by default, and then a copy from before them, as from an old spool. The block is flagged as one that may repeat.

**Cause.** The ledger's size is bounded, and a copy below its floor is not known to have come.

**Fix.** None was built. Dropping such copies would lose those that a second host of the site had acknowledged.

**Test.** `upper.Runs.AFullLedgerRepeatsNoBlock`, which is marked.
