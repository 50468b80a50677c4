# T854: a drain can lose soft state

**Status:** open

**Found by** a model that read what the manual promises against 0.7.0.

**How it showed.** By reading `docs/guarantees.md`, which allowed that only for a failover in 0.7.0. It costs retransmissions, and loses no block.

**Cause.** When both of a site's servers drain, neither stays to hand it on. A site also waits only 50 ms for its other server to catch up ([H607](H607-drain-waits-for-soft-state.md)).

**Fix.** None was tried, for lack of time. A site could change one server at a time.

**Test.** None yet.
