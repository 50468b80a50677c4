# H29: a stop calls crc_indication after the Ues is destroyed

**Status:** mended

**Found by** a model, with programs of its own on the installed library (`ues_dangle_at_stop`).

**How it showed.** A MAC that used its `Ues` there died of SIGSEGV.

**Cause.** The fix of [L19](L19-stop-leaves-pdus.md) told the open PDUs after the node had gone.

**Fix.** They are told while it is still there. `fapi.h` says how long a `Ues` is valid.

**Test.** `fapi.OwnMac.ALifeLeavesItsOpenPdusAndItsUnsafeUesToBeTold`.

**Cost.** None.
