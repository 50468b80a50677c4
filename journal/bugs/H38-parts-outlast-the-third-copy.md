# H38: a wide block never ends if its parts need more attempts than its site keeps

**Status:** open

**Found by** a model that retested the fixes of H9 and L27, with `ranpool run`, `simulate` and programs of its own.

**How it showed.** A block of 273 PRBs at MCS 27, on a decoder of 400 us a code block, failed without end with `radio.kept_mb: 1`, and acknowledged blocks waited behind it. With 16 it passed after 35 failures. It also sticks at 16 with 4 antennas and `compression: 16`, or if each part needs several transmissions.

**Cause.** No ACK may rest on samples that the site has dropped (L27). So at 48 attempts, at 16 MB, or when memory is full, the block starts afresh (`ru/custody.cpp`), and the servers drop the parts that have passed. The same happens in every cycle.

**Fix.** None yet. Narrower blocks or a faster decoder avoid it, and so does a larger `radio.kept_mb` where that is the limit. `Ues::give_up` frees the blocks behind it.

**Test.** `cases.sim-admit-wide-block-small-third-copy`, marked as open. It has 3 stuck users.

**Tried.** No change was made. Three were weighed, and none was small and safe in the time left.
- Keeping the parts through a fresh start brings L27 back.
- A lower `most_block_prbs`, or refusing the PDU, needs the number of attempts. That depends on the decoder's speed and on the channel, which the site does not know. The worst case would refuse wide blocks that work today.
- Keeping only the attempts that a passed part rests on needs the servers to name them, which changes the protocol and the recovery.
