# W1: a place's next UE is sent the last UE's downlink

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`next_ue_gets_old_downlink`).

**How it showed.** 40 of 40 new UEs got their predecessor's blocks. Now 0 of 40 do.

**Cause.** `ru::Mac` asks a MAC to keep a place empty for `downlink.lead_slots`. Only the rig's did.

**Fix.** `ue_ended` and `may_start` wait that long and a slot more, counted from the next plan, and until the last UE's PDUs are answered. The rig keeps its own wait, since its devices have no such call.

**Test.** `fapi.OwnMac.APlacesNextUeWaitsUntilTheLastOnesDownlinkHasAired`, `faults.next_ue_gets_none_of_the_last_ones_downlink`.

**Cost.** A place is empty 2 to 2.5 ms longer by default.
