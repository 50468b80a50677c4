# O16: the check of short leads refuses folders that work

**Status:** open: `pool.policy: fifo` is mended, but a pool with no downlink is still refused

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** A folder of 0.3.0 with 9 servers, 12 sites, 10 Gbit/s, `downlink.lead_slots: 1` and no downlink traffic gave exit 2. So did `harq.plan_lead_slots: 0` under `pool.policy: fifo`. The upgrade notes said nothing of leads.

**Cause.** H19's check in `config/feasible.cpp` asks whether the dealers have time for the widest block, whether or not there are dealers or such blocks.

**Fix.** `fifo` has no dealers, and is no longer checked. The other refusal stays, since a scenario's traffic does not say what an application will send. Its error names the least lead that works.

**Test.** `faults.short_plan_lead_without_admission`, and `short_downlink_lead_without_downlink`, which is marked as open.
