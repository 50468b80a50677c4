# T907: an uplink surge that swamps an upper node blanks all of its sites' downlink

**Status:** open

**Found by** a model that stressed 0.7.0.

**How it showed.** Two of six sites surged beyond what their upper node's thread could take. Nothing was refused, and nearly all of the quiet sites' downlink was blank. It is the likely reason why `small` with 24 sites left 11%, 22% and nearly all of its downlink blank in three runs at true time.

**Cause.** The upper node reads up to 256 datagrams before it looks at its timers (`live/shared_runtime.cpp`), and then hands in only the last two slots. Admission does not count that thread.

**Fix.** None has been tried. The read should end when a timer is due, and the uplink needs a bound at its sender, or the backlog only moves into the socket.

**Test.** `faults.uplink_surge_leaves_another_sites_downlink_on_the_air` is marked. In one run at `time_scale` 10, the quiet site aired 50 slots an air second in place of 2,000.
