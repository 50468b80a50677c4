# W1701: a padded block with ones at its columns' edges passes shifted

**Status:** mended

**Found by** the model that mended [W1700](W1700-other-size-and-uci-pass-together.md), with a tester's program.

**How it showed.** Two of about 200,000 blocks whose UCI differed passed shifted by one bit, after several transmissions (simulated). One was padded with ones, which TS 38.321 allows.

**Cause.** A shift was a rival only if at most one bit strayed over a column's edge. Where neighbouring edges both have a one, a turn is still a shift.

**Fix.** In a block that repeats itself near its end, each shift that keeps the CRC is a rival, whatever strays. Padding with a period of 1, 2 or 4 bytes counts. Other periods were not tried.

**Test.** `phy.Misread.APaddedBlockDoesNotPassShiftedThoughItHasOnesAtItsColumnsEdges`.

**Cost.** More padded blocks have a rival to be compared with, and so do about 2% of random ones.
