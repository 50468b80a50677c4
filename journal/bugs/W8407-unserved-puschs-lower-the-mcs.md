# W8407: unserved PUSCHs still lower a phone's MCS

**Status:** mended

**Found by** a model that paused the servers beside an OCUDU gNB and srsUE.

**How it showed.** With `rv_sequence: [0, 2, 3, 1]`, OCUDU's outer loop took 3 dB off a steady link, and the MCS went from 28 to 26.

**Cause.** OCUDU follows an unserved first try with version 2, which cannot pass alone at a high MCS. The connector reported that failure with its true SINR, so it counted against the link.

**Fix.** The connector remembers each HARQ process whose block has had an unserved transmission, and reports that block's later failures with an infinite SINR too. Its counts still call them `crc_failed`.

**Test.** `du.OcuduSinr.IsSkippedTooForTheLaterFailuresOfABlockThatWasNotServed`. On the real gNB and phone, 570 unserved PUSCHs of 2,194 then took 0.0 dB off.

**Cost.** The outer loop does not hear of such a block's real failures. The wasted retransmissions remain, 359 in that run, since only OCUDU's scheduler could repeat the version.
