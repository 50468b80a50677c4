# W18: with a long `pool.silence_us`, the survivor of two servers acknowledges alone

**Status:** mended

**Found by** a model, with the seeded load on real processes. 0.3.0 has it too.

**How it showed.** Retransmissions of blocks whose ACK had been missed got `kPass` 103 ms after the other server was killed, with `silence_us: 20000`. No block was lost.

**Cause.** A block that had been copied before was acknowledged at once, unless its partner was known to be absent. An idle partner is known to be so only after 15 silences.

**Fix.** That shortcut is deleted. Every ACK follows a copy that was sent for this attempt.

**Test.** `server.LongSilence.ARetransmissionIsNotAcknowledgedOnTheCopyOfAPartnerThatHasDiedSince`.

**Cost.** A block whose ACK was lost is copied again.
