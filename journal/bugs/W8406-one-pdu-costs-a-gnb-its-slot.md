# W8406: one PDSCH with scattered PRBs takes a gNB's SSB off the air

**Status:** mended

**Found by** a model that ran an OCUDU gNB with `pdsch.resource_allocation: type0`.

**How it showed.** During a download the gNB aired no SSB in 150 frames, and its counts said `invalid=0`.

**Cause.** The connector wrote a PDSCH to the grid as one run of PRBs, and so called any other invalid. It did that in OCUDU's validator, and OCUDU drops a slot's whole request for one PDU that is not valid.

**Fix.** The connector writes each run, and its validators are gone. A PDSCH that the pool cannot serve is left blank, and such a PUSCH fails. Both count as `invalid`, with the cause in the log. The client still hears of that PUSCH, or its retransmission would be taken for one of the process's last block.

**Test.** `du.OcuduPdsch.IsWrittenToTheGridRunByRun`. A real gNB then aired 151 SSBs in 151 frames. With aperiodic CSI, it counted 32 PUSCHs with CSI part 2 as invalid, and dropped no slot. No phone decoded a scattered PDSCH, so their place in the grid rests on that test.

**Cost.** None was measured.
