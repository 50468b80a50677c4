# W1: a place's next UE is sent the last UE's downlink

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`next_ue_gets_old_downlink`).

**How it showed.** 40 of 40 new UEs got their predecessor's blocks. Now 0 of 40 do.

**Cause.** `ru::Mac` asks a MAC to keep a place empty for `downlink.lead_slots`. Only the rig's did.

**Fix.** `ue_ended` and `may_start` wait until that downlink has aired, and the last UE's PDUs are answered. [W19](W19-old-downlink-by-a-slow-clock.md) replaced the timer that first did so.

**Test.** `fapi.OwnMac.APlacesNextUeWaitsUntilTheLastOnesDownlinkHasAired`, `faults.next_ue_gets_none_of_the_last_ones_downlink`.

**Cost.** A place is empty 2 to 2.5 ms longer by default.
