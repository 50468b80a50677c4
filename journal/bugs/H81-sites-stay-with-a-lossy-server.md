# H81: sites stay with a server that loses a tenth of its packets

**Status:** mended

**Found by** a model that cut one server of four off for 70 us in every 730.

**How it showed.** 97.7% of admitted slots were on time, and 3.4% of the downlink was blank (simulated). With that server killed instead, promise 5 holds.
Until [V40](V40-lateness-excused-by-any-cut.md) the checker excused it.

**Cause.** A server was left only for silence, and this one is never silent for `pool.silence_us`.

**Fix.** After bad results a site [compares servers](../sick-servers.md), and leaves one that loses far more than the others.

**Test.** `verdicts.LossyServer.IsLeftByItsSites`, `verdicts.SickServer.*`, `cases.sim-scale-lossy-server` and `faults.site_leaves_a_stalling_server_and_returns`.

**Cost.** Slots are still late until the server has been left: 0.2% to 0.4% of those of that run.
