# W2701: a faulty plugged-in decoder overwrites a code block that has passed

**Status:** mended

**Found by** a model that tested the fix of W2305.

**How it showed.** Servers had two cores and `block_check: crc`. After a failure, a decoder copied its whole stale output buffer into the block. A phone got another's block in 468 of 2,559 passes.

**Cause.** The decoder was handed the block itself. The built-in one confirmed the last code block, and a later call for another code block overwrote it. The CRC of the whole holds for any block that was ever sent.

**Fix.** A plugged-in decoder writes to a buffer of its core's own. Only the code block that it was asked for is copied from there, and only after a pass. A standard block's last code block is written by the built-in decoder alone.

**Test.** `phy.WrongDecoder.CannotOverwriteACodeBlockThatAnotherCoreHasPassed` fails without the fix. The first case now has no wrong block in 2,079 passes.

**Cost.** With a plugged-in decoder, each core takes 256 KiB more, and copies up to 1 KB for each code block. The time was not measured.
