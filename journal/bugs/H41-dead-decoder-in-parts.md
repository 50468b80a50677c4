# H41: a site stays with a dead decoder if its blocks are decoded in parts

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** With own decoders of 100 us a code block and blocks of 200 PRBs, a site had no ACK in 1,780 attempts after its owner's decoder died.

**Cause.** Every NACK of a block that was cut had `in_part`, whether or not the part had passed, and a site counts no such NACK against its server.

**Fix.** A NACK has `in_part` only if all the code blocks that were tried passed (`server/uplink/decoder.cpp`).

**Test.** `faults.owners_decoder_dies_on_blocks_in_parts`.

**Cost.** A part that fails for a poor signal now counts against its server, as a whole block does.
