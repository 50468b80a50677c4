# T907: an uplink surge that swamps an upper node blanks all of its sites' downlink

**Status:** mended

**Found by** a model that stressed 0.7.0.

**How it showed.** Two of six sites surged beyond what their upper node's thread could take. Nothing was refused, and nearly all of the quiet sites' downlink was blank. It is the likely reason why `small` with 24 sites left 11%, 22% and nearly all of its downlink blank in three runs at true time.

**Cause.** The upper node reads up to 256 datagrams before it looks at its timers (`live/shared_runtime.cpp`), and then hands in only the last two slots. Admission does not count that thread.

**Fix.** An upper node's reading ends when a timer is due. While every datagram waits over a slot for 8 ms, the node takes what it delivered for its capacity, and tells its sites their fair parts of three quarters of that. They refuse the rest, for the cause `upper`.
The limit grows while there is no queue, and ends after 256 ms of that. It also ends 20 ms after the node has fallen silent. See [the design](../bounds-at-the-sender.md).

**Test.** `faults.uplink_surge_leaves_another_sites_downlink_on_the_air`, `faults.sites_refuse_what_a_slow_application_cannot_take_until_it_can` and `upper.FullThread.*`. Without the fix, the first one's quiet site aired 50 slots an air second in place of 2,000.

**Cost.** A node that is full for 8 ms, as in catching up, may have its busiest sites refused, where the servers would have held their blocks. The node reads the clock once for each datagram. One datagram's blocks are still handed over without a break, so a very slow call can blank a slot.
