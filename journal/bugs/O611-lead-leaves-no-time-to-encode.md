# O611: a downlink lead that leaves no time to encode passes `--dry-run`

**Status:** mended

**Found by** a model that tested 0.7.0 with a DU of its own, on live servers in stretched time.

**How it showed.** With `lead_slots: 4` and `advance_us: 1900`, every PDSCH was missed.

**Cause.** The check asked only that the lead exceed the fibre and the advance.

**Fix.** It must leave the pool 150 us too. In simulation, one lightly loaded cell had all slots blank with 75 us, 21% with 125, and none with 175.

**Test.** A row of the scenario's errors in `scenario_test.cpp`.

**Cost.** A pool with no downlink must have such a lead too.
