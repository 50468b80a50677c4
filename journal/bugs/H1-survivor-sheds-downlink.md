# H1: when one of two servers crashes, the idle survivor sheds all downlink

**Status:** mended

**Found by** a model that tested the wire of 0.3.0.

**How it showed.** In 4 of 8 kills, none of about 400 slots aired until the server returned. In larger pools an idle standby shed 8 of the 10 slots that it covered.

**Cause.** Only an owner brought its site's share of the downlink to admission. A standby that covered for a dead owner lived on what other owners left, and with two servers there are none. The sites keep a dead owner when no server has a partner.

**Fix.** A standby brings the share if the owner was silent when the slot was handed in, as it does for the uplink. Then it does not matter which of the two the site names as owner, so the choice of the pair is unchanged.

**Test.** `cases.sim-admit-survivor-airs-downlink`: no slot of 1,580 is blank, against 1,379 in 0.3.0 (simulated). The original script holds in all 8 kills with two servers, and in all 8 with two racks (stretched).

**Cost.** None measured.
