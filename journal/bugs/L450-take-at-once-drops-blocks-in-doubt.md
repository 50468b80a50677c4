# L450: with `take_at_once`, blocks in doubt reached nobody

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Three plain reboots of a site lost the bytes of 51 of 861 acknowledged blocks, with no alert.

**Cause.** `take_at_once` got only the blocks that came in order, but the bytes were left out of the records of all three kinds.

**Fix.** Records of blocks that are in doubt or recovered keep their bytes. They do not go to `take_at_once`, which promises order and has no flags.

**Test.** `durable.Durable.GivesTheReceiverTheBytesThatWereNotTakenAtOnce`.
