# W195: the rig's devices changed an open block when `block_check` changed

**Status:** mended

**Found by** a model that killed a pool of the rig's nodes, changed `block_check` in its folder, and started it again.

**How it showed.** `ranpool check` reported promises 1 and 2 as broken: "delivered with other bytes than the device sent".

**Cause.** A device makes a block's bytes afresh for each attempt, by its carrier's present check. So a block that was open at the crash went again with other bytes. The pool delivered what it was sent.

**Fix.** A block remembers its check, and is given up if the carrier has the other one.

**Test.** `cell.Crash.BlocksThatBeganUnderAnotherBlockCheckAreGivenUp`.
