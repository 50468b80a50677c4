# T8: a refusal can come 2 ms after its slot, and counts as early

**Status:** mended

**Found by** a model, with a second checker ([audit](../audit.md), finding 5).

**How it showed.** In a surge on live servers, refusals came after the end of 1,149 slots, and those slots did not count as late.

**Cause.** `Uplink::on_refusal` took a refusal until the slot's deadline. And a server that waited for its partner's grant sent its refusal only at the slot's end, so each of those was late by the fibre.

**Fix.** The site ignores a refusal that comes after its slot, as it does a late grant, and the attempt is missed. A waiting refusal leaves when a quarter of the time from the standby's cover to the last useful instant has gone: 243 us early by default. It does not wait for an owner that the site no longer hears. A standby's own refusal now leaves at its cover ([T2](T2-late-in-surges.md)).

**Test.** `faults.no_refusal_comes_after_its_slot`. `cases.sim-admit-wide-surge-bystanders` fell below promise 5 with the first half alone.

**Cost.** An owner that is very late has 320 us less to grant what its standby would refuse. A stall of a server that made refusals late now shows as late slots. That was not measured at true time.

**Tried.** Half of that time. At 30 km it leaves 144 us, which a busy shard's round overran in four slots of one crash.
None of that time mended two late schedules of 2,500, with code blocks of 220 us. It was left out, since `sim.Schedules.UnderLoadStandbysDoNotRepeatOrdinaryWork` then failed, with 21 hedges where it allows 19. Twelve seeds had as many hedges with it as without.
