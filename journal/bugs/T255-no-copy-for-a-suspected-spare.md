# T255: just after a crash, a suspected spare got no copy

**Status:** fixed

**Found by** a model that traced three late surges in the simulator (seeds 51780043, 62100219 and 62100568, with `DDDSU`).

**How it showed.** About 6 ms after a crash, a few blocks were decoded in good time and yet missed their slot. Their second copies came 1.5 to 5 ms later. Nothing was lost, but promise 5 broke.

**Cause.** The servers that were left briefly suspected each other. A suspect got a fresh block's copy only if it was the other server of that attempt's pair. Any other block waited for repair.

**Fix.** Any suspect in another failure domain gets the copy if no other server can. As before, the block is acknowledged only once that server holds it.

**Test.** `cases.sim-server-suspect-is-the-last-spare`.
