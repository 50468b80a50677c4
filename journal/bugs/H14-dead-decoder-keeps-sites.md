# H14: one server's dead decoder stops its sites' uplink

**Status:** open

**Found by** a model that tested the library's clients of 0.3.0.

**How it showed.** With one decoder of three failing every code block, a site had 8 to 104 ACKs in about 8,000 transmissions on a clean channel.

**Cause.** `server/uplink/decoder.cpp` tells the standby not to try, and a site leaves an owner only if it is silent.

**Fix.** None yet. Suggested: let the standby decode a block that has failed a whole round of HARQ, and swap the pair if it passes there.

**Test.** `faults.owners_decoder_dies`.
