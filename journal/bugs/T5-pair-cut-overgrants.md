# T5: two servers that do not hear each other both spend a site's link share

**Status:** open

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** In a surge the switch's queue was full within 10 ms of the cut, and about 100 admitted slots were late.

**Cause.** The standby brings a site's share whenever the owner is absent to it, and the owner brings it too (`server/admission/uplink_admission.cpp`).

**Fix.** None yet. Suggested: bring it as standby only if the plan says that the site does not hear its owner.

**Test.** `cases.sim-server-pair-cut-in-surge`.
