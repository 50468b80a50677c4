# H46: an upper node whose sites are half absent never follows the rest

**Status:** mended

**Found by** a model, with `ranpool search --kinds stale,disasters --seed 971000660` (simulated).

**How it showed.** The pool settled 45.6 ms behind its hosts. An upper node with one spare site and one that ran stayed at its host's time, so its submissions were dropped as early, and that site had no downlink to the end.

**Cause.** A step needs a majority of the witnesses, and a silent one counted against it for ever.

**Fix.** A witness that has been silent for four rounds has no vote. One lost answer still moves nothing. An upper node no longer goes back in strides, which only a server's repair needs: with them it was back after 155 ms.

**Test.** `cases.sim-clock-upper-with-a-spare-site`.

**Cost.** A server that hears only one site for 80 ms takes its time, as in a pool of one site.
