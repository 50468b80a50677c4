# S566: a site's key can use up that site's generations for good

**Status:** open

**Found by** a model that was mending the other holes of a site's key.

**How it showed.** In a unit test, one `RunStart` asked for the last generation. The real site then rebooted, and never got users. Other sites are not affected.

**Cause.** Generations only rise, the ledger keeps them, and a site's word on them cannot be checked: after a restore of the application, it is rightly ahead of the ledger.

**What a fix needs.** A bound on how fast a site's word, or its blocks' numbers, can raise the ledger's top. Or a way for the operator to begin a site's numbers afresh.

**Test.** `custody.WholePool.ASiteIsServedAgainAfterAFaultyOneAskedForTheLastGeneration`, which is marked.

**Tried.** A lower limit was rejected, since any fixed one can be reached in the same way.
