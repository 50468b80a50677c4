# W410: a block comes after a settled end

**Status:** mended

**Found by** the search, once the witness checked for it.

**How it showed.** With warrants in place, 10 of 653 simulated schedules still did that, then 3 of 3,000, and then 13 of 14,865.

**Cause.** A clone's word that a user had left ended it as settled, though the first host had acknowledged more. A user with a named gap ended as settled, and a block of the gap turned up. A Leave that still waited for a block ended the user after a clone had gone on with it. A removed site that was heard again made its own orphans' run the present one, so that no server was asked. Old state that was put back twice passed for the latest. By reading, `accept` also settled the ends of users that waited for silent servers.

**Fix.** While a run with another warrant is unsettled, a user that leaves ends as an orphan does. An end is not settled after a gap of acknowledged blocks, nor by `accept`. A run that claims a user voids its waiting Leave, a removed run's return settles nothing, and a state's age never goes back.

**Test.** `tests/search/fixed/after-a-settled-end-*.yaml`.

**The check.** It tells two users of one generation apart by their origins, as the interface does. It does not hold an end against a block that was acknowledged later, if the operator has since had to adopt a ledger ([why](../what-no-pool-can-tell.md#an-end-whose-ledger-was-given-up)).
