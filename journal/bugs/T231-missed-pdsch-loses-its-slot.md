# T231: a missed PDSCH made an OCUDU gNB lose the whole slot

**Status:** mended, and never released

**Found by** a model, from the warnings of OCUDU's dummy radio.

**How it showed.** With all servers dead for 0.1 s, 164 PDSCHs were missed, and 163 grids came too late for the radio. Their SSBs and PDCCHs went with them.

**Cause.** The client reports a missed PDSCH only just before its slot starts. The connector held OCUDU's grid until then, and a radio with a clock of its own needs it earlier.

**Fix.** At each slot boundary the connector gives up the PDSCHs whose bits are half a slot overdue.

**Test.** None in CI, which has no OCUDU. By hand, the same run then had 169 missed PDSCHs and no late grid.
