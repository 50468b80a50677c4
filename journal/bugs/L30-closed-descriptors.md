# L30: with descriptors 0 to 2 closed, a node writes its log over its state

**Status:** mended

**Found by** a model that followed leads on 0.3.0.

**How it showed.** The state began with a log line, the next life removed it, and about 330 of 440 blocks were lost.

**Cause.** The state file got descriptor 2.

**Fix.** The program, and the library's run calls, first fill any of 0 to 2 that is closed with a descriptor that can be neither read nor written.

**Test.** `faults.site_is_started_with_closed_descriptors`, and `program_is_started_with_closed_descriptors` for the library.

**Cost.** A program on the library finds those numbers taken.
