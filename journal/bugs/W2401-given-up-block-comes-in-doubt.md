# W2401: a block that was given up after its site's crash comes in doubt

**Status:** open

**Found by** a model that gave a loosened case its old demand back.

**How it showed.** In simulation, links lose a tenth of their packets, and a site crashes and keeps its users. On four seeds, 1 to 5 blocks that had no ACK were handed over in doubt, beside 12,000 to 16,000 acknowledged ones. With no crash of the site, none was. Nothing was lost, and 0.6.0's case allowed none.

**Cause.** A give-up frees only [its own run's copies](../site-runs.md#a-block-that-two-runs-have-sent). The later run does not speak for the earlier one, since its state might be from before that run's ACK.

**Fix.** None was tried. A run whose state is known to be the latest could speak for the earlier one. [W1621](W1621-released-users-failed-blocks-come-in-doubt.md) is of the same kind.

**Test.** `cases.sim-loss-given-up-by-a-later-run` is marked.
