# W175: a site took samples from its radio before they had been on the air

**Status:** mended

**Found by** a model that wrote a `fapi::Site` with only the symbols that had ended, against 0.6.0.

**How it showed.** None of its blocks was delivered, at 25 dB.

**Cause.** A site asked its radio as soon as all of a slot's blocks were answered, in the first three quarters of the slot. That spread the rig's work over its threads, and every radio of the rig knows its samples in advance.
No sample left a site before its slot had ended, so the pool's own timing was right.

**Fix.** A radio is asked when the slot has ended. Only one that `foresees` is asked sooner, which a program of your own cannot choose.

**Test.** `ru.LargeSlot.ARealRadioIsNotAskedBeforeTheSlotHasEnded`, and `shapes.RadioTime.*` through a `fapi::Site`.
