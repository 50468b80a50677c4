# W8408: a phone with a frequency offset loses the CSI on its PUSCHs

**Status:** mended

**Found by** a model that shifted srsUE's uplink by 250 Hz.

**How it showed.** The gNB lost 75 to 80 of 100 CSI reports, while every PUSCH passed. On its own PHY it lost none.

**Cause.** The connector's UCI receiver averaged the slot's pilots. The pool's receiver allows for the offset, so the MCS stayed at 64QAM, whose points that average turned too far.

**Fix.** The UCI receiver always takes the offset out, and interpolates between the pilots.

**Test.** The project has none, since the code is OCUDU's estimator with other arguments. The real gNB and phone then lost 0 of 100 reports at 250 Hz.

**Cost.** The estimator does more for each PUSCH with UCI, which was not timed.
