# V39: a downlink slot that was never handed in is not counted

**Status:** mended in the report

**Found by** a model that killed an upper node for good.

**How it showed.** With one of two upper nodes dead, `blank_share` was 0. It is now 0.49 (simulated).

**Cause.** Only submitted slots were counted, and a dead or stalled upper node submits none.

**Fix.** The rig's upper node records each slot that it is asked for. In every other slot the checker draws the scenario's downlink, and counts the carriers that would have had data.

**Test.** `verdicts.Downlink.*`.

**Cost.** One record a slot at each upper node. On a host that stalls, the slots that an upper node skips now count, so `held` is harder there. An outside application's missing slots were left to [V63](V63-outside-applications-missing-slots.md).

**Tried.** Comparing the draw with the submissions needs no record, but would accuse a healthy pool: widened blocks are paid for by dropping later arrivals, and a restarted node draws afresh.
