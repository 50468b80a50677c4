# O16: the check of short leads refuses folders that work

**Status:** mended

**Found by** a model, which tested this round's fixes on real processes, with time stretched.

**How it showed.** A folder of 0.3.0 with 9 servers, 12 sites, 10 Gbit/s, `downlink.lead_slots: 1` and no downlink traffic gave exit 2. So did `harq.plan_lead_slots: 0` under `pool.policy: fifo`. The upgrade notes said nothing of leads.

**Cause.** H19's check in `config/feasible.cpp` asked whether the dealers have time for the widest block, whether or not there are dealers or such blocks.

**Fix.** `fifo` has no dealers, and is not checked. The downlink's lead is checked where a scenario is read, and only if it has a downlink: a load, a surge or a trace. A node cannot tell, and no longer checks it.

**Test.** `faults.short_plan_lead_without_admission` and `short_downlink_lead_without_downlink`.

**Cost.** If a scenario says that there is no downlink and the application sends one, nothing refuses the short lead. Wide carriers are then often blank, and counted in `downlink_shed`.
