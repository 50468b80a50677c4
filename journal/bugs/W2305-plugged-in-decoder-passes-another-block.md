# W2305: a faulty plugged-in decoder gets a phone another phone's block

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** Under `block_check: crc`, a decoder left its last result standing when a code block failed. A phone at 3 dB got another's block in 1,071 of about 1,090 PDUs. The manual said that such a decoder costs only retransmissions.

**Cause.** The pool checked only CRCs, which hold for any block that was ever sent.

**Fix.** When a plugged-in decoder passes a standard block's last code block, the built-in one decodes that too, with its most iterations, and must get the same bytes. That code block has the CRC of the whole, which then vouches for the others. This replaces a second check of a lone code block's CRC.

The other option, which was not built, was to encode the result again and compare it with the soft bits. Two padded blocks at a high rate differ in few coded bits, so that needs a threshold which rests on the noise estimate. Nor would it find a near miss whose CRC holds, as in W2301.

**Test.** `phy.WrongDecoder.CannotPassAnotherBlockThoughItsCrcHolds` fails without the fix. The first case now has no wrong block: 1,077 passed and 1,076 failed.

**Cost.** With a plugged-in decoder, one more code block is demapped and decoded for each standard block that passes. So such a decoder saves the core nothing on a block of one code block, and passes no block whose last one is beyond the built-in decoder. The time was not measured. Each of its cores takes 3 MB more.
