# H81: sites stay with a server that loses a tenth of its packets

**Status:** open

**Found by** a model that cut one server of four off for 70 us in every 730.

**How it showed.** 97.7% of admitted slots were on time, and 3.4% of the downlink was blank (simulated). With that server killed instead, promise 5 holds.

**Cause.** A server is left only for silence, and this one is never silent for `pool.silence_us`.

**Test.** `verdicts.LossyServer.IsLeftByItsSites`, marked as an open bug.

**Tried.** Nothing yet. Until [V40](V40-lateness-excused-by-any-cut.md) the checker excused it.
