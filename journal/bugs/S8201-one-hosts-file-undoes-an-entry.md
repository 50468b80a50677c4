# S8201: one host that returns with a lost `master` takes the pool's key back

**Status:** mended

**Found by** a model that followed the operator's manual on real processes.

**How it showed.** A backup from before the last rotation was entered. A host that had been off then started with its old file, and the whole running pool refused its own key, in 3 of 3 runs.

**Cause.** A node moved the record on to any file that lists the named key as an earlier one. It could not tell a rotation after the entry from one before it.

**Fix.** `retire` writes [the entry's name](../the-store-orders-keys.md) into the file too, and a node follows only a file that has it. The record also lists retired keys, and `enter` refuses those.

**Test.** `faults.retired_key_is_refused_at_its_entry_or_else_prevails` fails with 0.8.0. `faults.entered_key_is_rotated_by_an_operator_who_can_read_no_record` holds that a rotation still needs no store.

**Cost.** `enter` leaves a file `entry` in the folder of keys. If that is missing, the store is away and the pool's folder has no recent record, the nodes refuse the last file of a rotation until `keys enter` is given for it.

**Wrong guess.** That refusing retired keys would do. A store that was lost with the keys does not know them.
