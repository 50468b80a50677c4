# H38: a wide block never ends if its parts need more attempts than its site keeps

**Status:** mended

**Found by** a model that retested the fixes of H9 and L27, with `ranpool run`, `simulate` and programs of its own.

**How it showed.** A block of 273 PRBs at MCS 27, on a decoder of 400 us a code block, failed without end with `radio.kept_mb: 1`, and acknowledged blocks waited behind it. With 16 it passed after 35 failures. It also stuck at 16 with 4 antennas and `compression: 16`, or if each part needed several transmissions.

**Cause.** No ACK may rest on samples that the site has dropped (L27). So at 48 attempts, at 16 MB, or when memory was full, the block started afresh, and the servers dropped the parts that had passed. The same happened in every cycle.

**Fix.** The third copy may be the block itself. A server keeps its parts through a fresh start, and marks them. If a marked block passes, it is not acknowledged: the server sends it to the site (`DecodedPart`), which verifies its check and keeps it in place of the samples. The next attempt's plan then has no `KeptFrom`, and is acknowledged. A recall of such a block needs no decoding.

**Test.** `cases.sim-admit-wide-block-small-third-copy` and `sim-admit-wide-block-many-antennas`; `custody.InParts.*` and `custody.Kept.ADecodedBlock*`.

**Cost.** One more attempt for such a block, and up to 38 KB to its site in one burst.

**Tried.** On paper only.
- Keeping the parts through a fresh start, and no more, brings L27 back.
- A lower `most_block_prbs`, or refusing the PDU, needs the number of attempts. That depends on the decoder's speed and on the channel, which the site does not know.
- Keeping only the attempts that a passed part rests on is no help, since there is one for each part.
