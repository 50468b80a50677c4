# W3501: a refusal lowers the phone's MCS in OCUDU

**Status:** mended, by reading. No gNB has run this fix

**Found by** a model that read OCUDU's scheduler.

**Cause.** OCUDU hears only a right or a wrong CRC. The connector gave an unserved PUSCH a SINR of NaN, which OCUDU's PHY drops. Its outer loop counts a failure with no SINR against the link.

**Fix.** An unserved PUSCH has an infinite SINR. At OCUDU's commit 28e9092, `handle_ul_crc_info` then skips the outer loop, and `handle_crc_pdu` leaves the channel's SINR alone.

**A wrong guess.** The first fix gave every such PUSCH minus infinity. But `ra_scheduler` takes a failed Msg3 with a low SINR for a false preamble, and drops its retransmissions, so one refusal would have ended a phone's random access. A PUSCH that may be a Msg3 gets plus infinity, which the outer loop skips too.

**Test.** `du.OcuduSinr.*` checks the values. What OCUDU does with them was only read.

**Cost.** OCUDU's mean SINR of that phone is 99.9 dB, -99.9 dB or missing for that period of its metrics. An unserved Msg3 of a contention-free access counts as heard. A refusal still counts towards `max_consecutive_kos`.
