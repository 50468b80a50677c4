# H14: one server's dead decoder stops its sites' uplink

**Status:** mended

**Found by** a model that tested the library's clients of 0.3.0.

**How it showed.** With one decoder of three failing every code block, a site had 8 to 104 ACKs in about 8,000 transmissions on a clean channel.

**Cause.** `server/uplink/decoder.cpp` tells the standby not to try, and a site leaves an owner only if it is silent.

**Fix.** A site counts each server's NACKs, less eight for each ACK. At 64 it passes that server over for 4 s, and then gives it 16 more. At most two are passed over, since the channel may be to blame. NACKs of blocks that are decoded in parts do not count. The partner also tries a block's fourth transmission if it has time, which gets past a decoder that fails only some blocks.

**Test.** `faults.owners_decoder_dies`, `api.PoolTest.ADecoderThatKeepsLyingDeliversNothingWrong` (17 plays of 17) and `server.RealDecoding.TheStandbyTriesOnlyTheLastTransmissionThatTheOwnerFails`.

**Cost.** A site has 16 failed attempts every 4 s while the decoder stays dead. A site whose users all fade changes its servers.
