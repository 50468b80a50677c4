# W602: a block that a DU has given up evicts another phone's open one

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** With as many places as HARQ processes, one phone's retransmissions were decoded alone whenever another started a new block. Now 0 of 315 are.

**Cause.** A block that was given up kept its place until the next sweep, and the oldest block yielded instead.

**Fix.** Such a place is taken as if it were empty. If its block is still on the air, the new PDU is refused, and the reason names `carrier.users`.

**Test.** `du.Harq.ABlockThatIsGivenUpYieldsItsPlaceBeforeAnOpenOne`.
