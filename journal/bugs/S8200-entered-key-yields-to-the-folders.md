# S8200: `keys enter` succeeds, and the lost key prevails

**Status:** mended

**Found by** two models that tested 0.8.0 on real processes.

**How it showed.** The store was emptied, or restored from before a rotation, and new keys were entered. The pool gave no ACK with them, and served with the lost ones, in 4 of 4 runs.

**Cause.** The command numbered its key after the records that it could see. The nodes' folders had a higher number, and wrote it back.

**Fix.** A command writes [an entry](../the-store-orders-keys.md), and a node obeys any entry in the store that it does not know to be replaced. `retire` does the same, and `stage` and `switch` refuse a folder whose key the store does not allow.

**Test.** `faults.new_key_that_is_entered_in_an_emptied_store_prevails` fails with 0.8.0. `ops.Record.AnEntryPrevailsOverEveryCopyThatItCouldNotKnow` has the variants, and `ops.RecordOf080.*` the files of 0.8.0.

**Cost.** The record grows by about 50 bytes with each `enter` or `retire`. 0.8.0 drops the new lines, so no key command should be given while both releases run.
