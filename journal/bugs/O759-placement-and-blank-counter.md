# O759: the manual is wrong about `pool.placement` and the blank counter

**Status:** mended

**Found by** a model that used the tools as a planner would.

**How it showed.** `pool.placement` was refused in `pool.yaml`. After a site's reboot, the counters `downlink_blank` and `delivered` exceeded the report.

**Cause.** The first is a key of the rig, since it turns `traffic` into `pool.site_weights`. An upper node counts a slot as blank if it never learns that it aired: 249 against 191 in one simulated reboot. `delivered` equalled the report in two simulated reboots.

**Fix.** The manual now says both. The code is unchanged.

**Test.** None, since no behaviour changed.
