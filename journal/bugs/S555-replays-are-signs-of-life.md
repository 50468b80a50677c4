# S555: a replay keeps a cut-off server ready, and hides a loss

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** Copies of one path probe kept `hears_nobody` at 0. Copies of one datagram of an ended start kept a replaced server a witness, and its pool lost blocks with no page. A node with other settings was ready too.

**Cause.** Readiness and `note_reached` came before the checks of life and settings. Probes had no check, and a sender's newest datagram passed for ever.

**Fix.** [The gate](../one-gate.md) marks what is fresh, and only that is a sign of life. Probes are dated by their round.

**Test.** The three `faults.replay*_keeps_no_*`, and `ops.Ages.*`.

**Cost.** One more counter, and one more store for each datagram.
