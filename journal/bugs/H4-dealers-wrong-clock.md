# H4: one server's wrong clock stops most of the pool's uplink

**Status:** mended

**Found by** a model that stressed the servers of 0.3.0.

**How it showed.** With the clock of server-0 50 ms out, the pool acknowledged 30 Mbit/s in place of 397, and refused the rest for `link`.

**Cause.** That server deals the link's bytes. It dropped every report as outside its window, while its heartbeats made the others go on giving it their spare bytes.

**Fix.** A node runs on through a step of over 20 ms, and takes its sites' time after a smaller one: see [steps of a host's clock](../clock-steps.md). A dealer is still judged by its heartbeats and not by its deals.

**Test.** `cases.sim-clock-dealer-is-out` plays all of its load, against 30% in 0.3.0 (simulated). So do steps of -5 s, -30 ms and 70 ms.

**Cost.** None measured.
