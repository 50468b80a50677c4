# H9: a wide block never ends

**Status:** open

**Found by** models that simulated admission, stressed the servers and checked clients' records of 0.3.0.

**How it showed.** Users were still stuck after 2 s on an idle pool, and acknowledged blocks waited behind them. With a decoder of 125 us a code block, 381 attempts were admitted and missed, and none passed. At `time_scale` 40, a decoder of 1,600 us got almost no work.

**Cause.** A block that is decoded in parts loses their progress. Costs are learnt only from jobs that complete (`server/uplink/decoder.cpp`), and the scale starts at 1 whatever `time_scale` is (`server/admission/cost_scale.h`).

**Fix.** None yet. Suggested: keep the parts' progress, or tell the MAC the widest block that fits; learn from dropped jobs too.

**Test.** `cases.sim-admit-wide-block-in-parts`, `sim-admit-wide-block-stuck-quiet` and `sim-admit-slow-cores-never-drain`; `faults.wide_blocks_on_a_slow_decoder` and `slow_decoder_in_stretched_time`. `search --kinds surges --seed 143300413` fails too, and takes a minute; seeds 84000722 and 84001940 now pass.

**Tried.** An admission that did not land tried this: see [the time that TDD leaves](../speed-left-out.md). It told the MAC the widest block and decoded none in parts, and two of the cases drained.
