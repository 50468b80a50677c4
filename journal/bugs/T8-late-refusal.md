# T8: a refusal can come 2 ms after its slot, and counts as early

**Status:** open

**Found by** a model, with a second checker ([audit](../audit.md), finding 5).

**How it showed.** In a surge on live servers, refusals came after the end of 1,149 slots, and those slots did not count as late.

**Cause.** `Uplink::on_refusal` takes a refusal until the slot's deadline.

**Fix.** None yet.

**Test.** `faults.no_refusal_comes_after_its_slot`, marked as open.

**Tried.** Counting a refusal that arrives after the slot's end as a miss, as a late grant is. The test then passes. But the simulated `sim-admit-wide-surge-bystanders` falls to 99.883% on time in its surge, below promise 5, so today's pass of that case rests on late refusals. The servers must refuse sooner first. The effect on live cases was not measured.
