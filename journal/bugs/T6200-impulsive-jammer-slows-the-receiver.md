# T6200: strong impulses across the band make the receiver six times as slow

**Status:** open

**Found by** a model that fed a gNB from OCUDU's radio emulator, whose random bytes have random exponents.

**How it showed.** A PUSCH of 100 MHz on four antennas took 3 ms to receive, where a clean one takes under 0.5 ms. A quarter or more then missed their deadline.

**Cause.** The time goes to `survey`, `mend` and `take_out_spur`, which do more for each disturbance that they find. Nothing bounds that work, and admission cannot foresee it.

**Fix.** None.

**Test.** None. The symptom is a time, which no test judges, and the modelled PHY has no such cost.
