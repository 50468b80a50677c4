# L8: a number that was used before gets kPass without being received

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`old_seq_passes_unsent`).

**How it showed.** With an 8-bit counter, 144 of 400 blocks got `kPass` and were never delivered. They now get `error_indication`.

**Cause.** Any number below the mark was taken for a block whose ACK the MAC had missed in a crash.

**Fix.** That holds only for a MAC that has kept its UEs, for the last 64 blocks of an earlier life, once each, and until the UE is 128 blocks past it.

**Test.** `fapi.OwnMac.ANumberThatWasUsedBeforePassesOnlyOnceAndOnlyJustAfterACrash`, `faults.mac_uses_numbers_again`.

**Cost.** None.
