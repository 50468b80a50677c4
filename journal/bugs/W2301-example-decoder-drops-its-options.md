# W2301: the example decoder passes wrong blocks to a DU

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** Three servers ran `own_decoder`, and a DU sent blocks of 19 bytes at 1 dB. Two wrong blocks came with `kOk` beside 22,177 failed decodings.

**Cause.** The example made options of its own, and so dropped `needs_parity`. The pool took its word.

**Fix.** The example passes its options on, and changes only the iterations. The pool no longer depends on that, by the fix of W2305.

**Test.** `phy.WrongDecoder.CannotPassAnotherBlockThoughItsCrcHolds` covers the pool's part. The first case now has no wrong block beside 170,230 failed decodings, and none beside 223,682 with the example as it was.

**Cost.** See W2305.
