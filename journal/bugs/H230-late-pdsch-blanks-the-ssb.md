# H230: a PDSCH that was mapped late blanked its slot's SSB, and srsUE never came back

**Status:** mended, and never released

**Found by** a model, with srsUE and an OCUDU gNB over ZMQ on a busy host.

**How it showed.** At a `time_scale` of 5 the link failed at 92% of a transfer, with only 1% of PUSCHs unserved. srsUE logged that it was out of sync, and from then on had the wrong frame number.

**Cause.** OCUDU sends a slot's grid only when all its PDSCHs are done. The client's thread had stalled, so the radio sent a blank slot. In both failures that were traced, this was the run's only late slot 0 of a frame, and the one at which srsUE lost its timing. The first guess was a wrong block, since srsUE's RLC had complained. Captures at both ends of later runs showed none.

**Fix.** In the OCUDU connector, a radio that is held to the pool's clock also waits for its next slot's PDSCHs.

**Test.** None in CI, which has no OCUDU. By hand, no later run had a late slot, down to a `time_scale` of 1. Before, there were up to 35 in a run.
