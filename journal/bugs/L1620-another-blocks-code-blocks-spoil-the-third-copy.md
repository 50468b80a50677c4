# L1620: code blocks of another block keep the third copy from decoding

**Status:** mended

**Found by** a model that tested a MAC of its own on the real programs.

**How it showed.** Each phone sent another block in its first transmission, which failed, and the right one after the soft state had expired. All servers were then killed while the application was away. 52 of 252 acknowledged blocks never came, and 73 of 256 with `block_check: pool`.

**Cause.** Code blocks that had passed stayed passed from one combination of attempts to the next. An earlier combination passed a part of the other block, so the one that had given the ACK was never tried from a clean state.

**Fix.** Each combination is decoded afresh and to its end, and every version of each code block is kept. If no combination passes alone, the block is put together from the decodings that agree, and then from up to 256 other mixtures.
A record that a server cannot load now counts as a failure too, so `RanpoolThirdCopyDoesNotDecode` pages for it.

**Limit.** The search is complete for an ACK that came from one decoding, and for up to eight code blocks with two versions each. Each further mixture would add a chance of 2^-24 that a wrong standard block passes. Beyond that, the same alert fires.

**Test.** `custody.LastCopy.CodeBlocksOfAnotherBlockDoNotSpoilIt` and `server.Readings.*`. The two plays that found it now miss no block.

**Cost.** A combination that fails takes as long as the whole block. There are two sweeps, where there were two for each code block.
