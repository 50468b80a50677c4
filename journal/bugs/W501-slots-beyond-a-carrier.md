# W501: a radio gets slots of a removed cell, or beyond its width

**Status:** mended

**Found by** a model that changed cells while the upper node was cut off from the store.

**How it showed.** `Site::transmit` was called for a removed cell, and with PRBs beyond a narrowed one.

**Cause.** The gate checked against each carrier at its widest in that life, as servers do.

**Fix.** It checks against the carriers that its program was last told of.

**Test.** `faults.radio_gets_no_slot_of_a_removed_cell`.

**Cost.** Those slots are blank. One that is too wide counts in `slots_unsupported`.
