# S566: a site's key can use up that site's generations for good

**Status:** mended

**Found by** a model that was mending the other holes of a site's key.

**How it showed.** In a unit test, one `RunStart` asked for the last generation. The real site then rebooted, and never got users. Other sites are not affected.

**Cause.** Generations only rise, the ledger keeps them, and a site's word on them cannot be checked: after a restore of the application, it is rightly ahead of the ledger.

**Fix.** A site may name only the lower half of the generations, and one more for each 4 s of the pool's time. Servers hold no block beyond that, and the upper node takes no mark, and starts no fresh run. The limit needs no state, so all nodes agree on it.

**Test.** `custody.StolenKey.*`.

**Cost.** A place has 134 million users at any pace, and then one for each 4 s. A site whose key has taken all that it may is left with that pace on each place, and waits some seconds for its first users. The protection ends 17 years after the pool's slot 0.

**Tried.** A lower limit was rejected, since any fixed one can be reached in the same way. So was a ration at the upper node: servers would hold the blocks that it refused for ever.
