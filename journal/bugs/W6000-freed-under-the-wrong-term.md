# W6000: a sound ledger is said to have gone back

**Status:** mended

**Found by** a model's [check of the clients' record](../record-check.md), in the mix `calm` with seed 738225.

**How it showed.** With shared storage, an upper node took back two sites that it had just handed to a node that then fell silent. It paged that both ledgers had gone back, although nothing had been restored or lost.

**Cause.** [The inquiry](../inquiry.md) asks each server what the ledger's last writer had it free. A writer is one boot in one term. A `Confirm` named no term, so the server took that of the last tenure that it had heard. A server that missed the new tenure counted the new blocks as the old writer's, and its late answer named blocks that the ledger had lacked when it was read. The same mistake could also credit a block to a writer that never was, and so withhold a proof against a real backup.

**Fix.** Each `Confirm` names its term, for four bytes more.

**Test.** `upper.Heirs.AServerThatMissedTheReturnOfASiteDoesNotRefuteItsLedger` pages without the fix. The model has `NO_NAMED_TERM`, and the search finds the planted bug `guess_term` in 4 of its first 317 schedules. A model later showed it on the real programs of 0.8.0, in 5 runs of 5.
