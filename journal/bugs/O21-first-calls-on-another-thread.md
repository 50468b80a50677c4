# O21: a program's first calls come on another thread, and `is_safe` is false in `ue_ended`

**Status:** mended

**Found by** a model that tested 0.4.0's library with programs of its own (`threads`).

**How it showed.** `cursor`, the first `save_map`, `has_kept_ues` and `make_decoder` came on a short-lived thread, from the second life on at nice 10. And 45 of 45 UEs that had left safely were not safe when the MAC was told of their end.

**Cause.** A node was made on a thread of its own, so that it could lower that thread's priority. The site cleared what it knew of a UE before the call.

**Fix.** The library makes its node on the caller's thread. A UE is forgotten after the call.

**Test.** `faults.first_calls_come_on_the_callers_thread`, `fapi.OwnMac.AUeThatLeftSafelyIsSafeWhenItsEndIsTold`.

**Cost.** A program on the library that restarts no longer yields the CPU to others while it starts.
