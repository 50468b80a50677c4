# L22: a server whose clock stands still acknowledges on a dead copy

**Status:** mended

**Found by** a model, in the simulator.

**How it showed.** An ACK rested on a partner that had restarted.

**Cause.** A step back of the clock stopped the node's time, and with it its sense of silence.

**Fix.** The node's clock runs on through a step: see [clock steps](../clock-steps.md).

**Test.** `cases.sim-loss-ack-on-dead-copy-clock-still`.

**Cost.** None.
