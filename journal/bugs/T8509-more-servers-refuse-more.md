# T8509: more servers can refuse more

**Status:** open

**Found by** a model that checked the planner's answers. It was seen only in simulation.

**How it shows.** One busy site among 16 quiet ones has nothing refused on 4 servers, and 12.6% of the PRBs on 10, with no fault.

**Cause.** Placement gives the heaviest site to the first shard of server 0. That core also deals the link for the whole pool, which costs more with more servers, and placement does not charge it for that.

**Test.** `cases.sim-admit-busy-site-on-the-dealers-core` is marked.

**No fix was tried.** It would charge the dealers' shards with their work when sites are placed.
