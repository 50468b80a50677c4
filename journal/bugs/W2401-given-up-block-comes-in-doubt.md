# W2401: a block that was given up after its site's crash came in doubt

**Status:** mended

**Found by** a model that gave a loosened case its old demand back.

**How it showed.** In simulation, links lose a tenth of their packets, and a site crashes and keeps its users. On four seeds, 1 to 5 blocks that had no ACK were handed over in doubt, beside 12,000 to 16,000 acknowledged ones. Nothing was lost.

**Cause.** A give-up freed only its own run's copies. The later run did not speak for the earlier one, since its state might be from before that run's ACK.

**Fix.** A run whose memory is known to be the latest speaks for [its forebears](../site-runs.md#a-block-that-two-runs-have-sent) too. Before the give-up, the ledger lists their copies of those numbers as unacknowledged.

The first trial asked only `has_last_word`, as a Leave does. But a Leave drops no other run's copy, and this does. So the site must also be able to tell its memory's age, and a number that the earlier run has marked is never dropped.

**Tests.** `cases.sim-loss-given-up-by-a-later-run`, and `upper.GiveUp.*` for four kinds of successor.
