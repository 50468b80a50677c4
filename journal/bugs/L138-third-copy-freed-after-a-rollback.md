# L138: a rolled-back site frees the third copy of a block that the application lacks

**Status:** mended

**Found by** the search (`--kinds ledger`), at seed 91202806.

**How it showed.** One acknowledged block was lost while its site was running, with a page (simulated). The site's state had gone back 4 ms. Both holders were then cut off from the upper node, and lost their memory.

**Cause.** The old run had given block 141 up, and the ledger's cursor had passed it. The restored run knew nothing of that, sent the block again and got an ACK. It then took the synced cursor for the word that the application had the block, and freed its samples.

**Fix.** A cursor frees no block that an earlier run began. The site asks for each of those by name, as it does for other strays.
That alone stopped a user in 4 of 60,000 schedules: after a restore, a stray could lie before a gap that the mark had passed, where no mark vouches for it. So the site now vouches for a wanted stray by name.

**Test.** `tests/search/fixed/given-up-then-rolled-back-91202806.yaml` and `unvouched-stray-*.yaml`.

**Cost.** After a site's crash, the samples of its open blocks are kept for up to 16 ms more.
