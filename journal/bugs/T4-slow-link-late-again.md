# T4: after a lasting fall of the link's rate, every burst is late again

**Status:** open

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** On a link that had fallen from 25 Gbit/s to 2.5, each burst had 151 to 355 late slots. The fall itself makes about 360 late.

**Cause.** `server/admission/link_governor.h` raises the rate in every slot without a queue, whether or not traffic has tried it, so a lull brings back the stated rate.

**Fix.** None yet. Suggested: regain only up to a margin above what the link has lately delivered.

**Test.** `cases.sim-server-link-stays-slow`, and for the fall itself `sim-server-link-falls-on-time`, which has 98.75% on time (simulated).
