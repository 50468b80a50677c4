# L1620: code blocks of another block keep the third copy from decoding

**Status:** mended

**Found by** a model that tested a MAC of its own on the real programs.

**How it showed.** Each phone sent another block in its first transmission, which failed, and the right one after the soft state had expired. All servers were then killed while the application was away. 52 of 252 acknowledged blocks never came, and 73 of 256 with `block_check: pool`.

**Cause.** Code blocks that had passed stayed passed from one combination of attempts to the next. An earlier combination passed a part of the other block, so the one that had given the ACK was never tried from a clean state.

**Fix.** Each combination is decoded afresh and to its end, and every version of each code block is kept. If no combination passes alone, the block is put together from the decodings that agree, and then from up to 256 other mixtures. Those begin with the *overlays*: one decoding with its holes filled from a second, and so on. A server keeps what it passes first, so the block that it acknowledged is one of those.
A record that a server cannot load now counts as a failure too, so `RanpoolThirdCopyDoesNotDecode` pages for it.

**Limit.** The search is complete unless the decodings give over 256 whole overlays, or over 1,024 with the partial ones. Each further mixture would add a chance of 2^-24 that a wrong standard block passes. Beyond that, the same alert fires.

The first fix had no overlays, and counted through the mixtures in order. With over eight code blocks, it missed a block whose two decodings shared no code block, beside another block's two. That was reproduced in the unit test, and not on the real programs.

**Test.** `custody.LastCopy.CodeBlocksOfAnotherBlockDoNotSpoilIt` and `server.Readings.*`. The two plays that found it now miss no block.

**Cost.** A combination that fails takes as long as the whole block. There are two sweeps, where there were two for each code block.
