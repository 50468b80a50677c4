# W222: a DU's retransmission was answered with the bytes of its process's last block

**Status:** mended, and never released

**Found by** the first play of the example DU under overload, on a busy host: 14 wrong blocks in 2 s of air time.

**How it showed.** A block passed too late for its answer, and the DU gave it up. The site then stalled over the slot in which that HARQ process had new data. The retransmission got the old bytes.

**Cause.** The client parted a process from its last block only when it planned the PDU with new data.

**Fix.** It notes new data when it is told, and follows that by the slot, whatever becomes of the PDU.

**Test.** `du.Harq.NewDataThatIsNeverPlannedStillGivesUpTheLastBlock`.
