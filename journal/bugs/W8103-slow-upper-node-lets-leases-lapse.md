# W8103: an upper node that runs in few of its slots lets leases lapse

**Status:** mended

**Found by** a model that reviewed 0.8.0, by reading.

**How it showed.** In a unit test with the store away, an upper node ran in one slot of twenty. Its servers then refused the site.

**Cause.** It renewed [leases](../leases.md) every 200 ticks, and they end after 900 ms by the clock.

**Fix.** Renewals are due by the steady clock. The wait for withdrawn leases to end still counts ticks, which errs towards waiting longer.

**Test.** `custody.Leases.AreRenewedByAnUpperNodeThatRunsInFewOfItsSlots`.

**Cost.** None.
