# W8105: a given-up block of a run that no ledger recorded comes as recovered

**Status:** mended

**Found by** a model that tested 0.8.0.

**How it showed.** A site crashed twice while its upper node was down, and its MAC gave the open blocks up. 11 of them came as `given_up`, and then as recovered and in doubt.

**Cause.** The ledger listed the copies of the forebears that it knew. It had never heard of the run between the two crashes.

**Fix.** A run serves unrecorded only from the latest memory of a warrant. So if the user attached under the present run's warrant, each unknown run that had the user is a forebear. The span for the run in which it attached is then a `kUnackedByAll`. An unknown run's copy under it gets an entry of its own, and is freed.

**Test.** `upper.GiveUp.FreesTheCopiesOfAForebearThatTheLedgerNeverKnew`.

**Cost.** One entry for each such copy, and a kind of span that 0.8.0 does not know.

**What is left.** If the user attached under an earlier warrant, another host may have had it, so the copy still comes in doubt.

**Rejected.** The site could name its forebears, but its memory has no room for their ids, and a sample is labelled only with the last run that sent it. A flag on `kUnacked` did not fit the entry.
