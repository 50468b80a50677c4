# T10: a switch that stutters for 14 ms can cost 10% of the next 0.3 s

**Status:** open

**Found by** a model that played `sim-admit-switch-stutters` on other seeds, for [C5](C5-weakened-tests.md).

**How it showed.** The case allows 7% of PRBs to be refused, and its own seed has 4%. Of seeds 1 to 20, eight are over the limit, with up to 10.6% (simulated). The case's header gives 1.6% for 0.1.0. Promises 1 to 4 are kept on all twenty.

**Cause.** Not isolated. The refusals are for `link`, and for the sites' `plan_limit`, which follows them. The seeds that fail have about twice as many for `link`, so the suspect is how far the governor cuts its share and how slowly it regains it.

**Fix.** None was tried.

**Test.** `cases.sim-admit-switch-stutters-on-any-seed`.
