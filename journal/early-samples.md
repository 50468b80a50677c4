# Sending a lone uplink slot's samples sooner

## The problem

Under `DDDSU` all of the uplink comes in one slot of five, and the cores idle before it. A site [paced its samples](sample-windows.md) over 500 us even when the shared link could carry the whole slot in 100. A live trace had the cores waiting for samples until 575 us after the slot's end. The widest block, which is nearly always the slot's last verdict, was whole only at 465 us.

The guess was that sending at the link's rate, widest block first, would give the cores about 300 us more. **It gave 25 to 80 us, and the order lost.**

## The design

Each report to the dealer adds up what the host's sites have planned for that very slot, their shares of the link, and the time that the host's port needs. The answer brings the pool's sums. The owner then tells each site, in a `Haste`, to send in 1.25 times the link's time for all of it. A site never exceeds 0.8 of its own link.

- The sites in the sum use only their own shares. Any other site keeps its window, so a lost report, deal or `Haste` only slows somebody.
- A host that has had a plan since its report hurries none of its sites.
- Grants do not change, so nothing more is refused.
- Only a slot that stands out from the next ones is hurried. With uplink in every slot the cores are still busy with the last.
- **The slot's samples must all fit the switch's queue**, `fronthaul.buffer_kb`. Then a link that has silently slowed drops nothing, and delivers each sample no later than it would have.

## Options that were not built

| option | why not |
| --- | --- |
| Let the stretch go below the plain window, by the recent load | Admission grants for the window's length, so the first slot of every surge would have less of the link than today |
| Each site sends at its guaranteed share of the link | The sites above their share still take the whole window, and their rates come on top. Those sites have the widest blocks |
| With `radio.hands_over: symbols`, stream each symbol as it ends | It would move about 290 us of receiving into idle time, by the prototype's estimate. But the busy hour hands over slots, and a slot that is sent in parts keeps its spurs. The prototype's smaller step, always using the early pass, took 15.6 Mbit/s a carrier to 16.7 at 6.3 carriers a core, simulated |

## What each change gains

Simulated with the modelled PHY at `simulation.slowdown: 1.7`, on the busy hour's 200 Gbit/s, for 0.6 s, one run each. An entry is the 99th percentile of the verdict's time in us, and the Mbit/s of a carrier. No slot was late.

| carriers a core, cores | as before | haste | widest first | both |
| --- | --- | --- | --- | --- |
| 6, 12 | 1,335; 16.3 | **1,254**; 16.3 | 1,417; 16.3 | 1,285; 16.3 |
| 7, 8 | 1,436; 16.6 | **1,409**; 16.6 | 1,514; 16.6 | 1,416; 16.5 |
| 8, 12 | 1,494; 16.1 | 1,494; 16.1 | 1,553; 15.9 | 1,519; 16.1 |
| 9, 8 | 1,478; 13.3 | 1,458; 13.5 | 1,533; 13.1 | 1,478; 13.4 |
| 10, 12 | 1,471; 12.6 | 1,488; 12.8 | 1,532; 12.5 | 1,500; 12.6 |

So haste is kept, and the plan's order too. The gain fades as the pool grows, since 96 busy carriers need 300 us of that link in their mean slot, and their full slots need all 500. It does not raise the carriers a core by itself, because admission grants before the deal and books the same window.

The likely reason for the order's loss is that a server has work from the first small block on, and with the widest first it has none for a third of the window. In runs of 0.4 s, narrowest first, and a fifth of narrow blocks before the widest, were both within 20 us of the plan's order. Leaving a sixteenth of the link spare in place of a quarter gained nothing clear.

Live, two pairs of runs with 48 carriers on 12 cores showed no difference. That host was so slow that both refused half of the uplink, so they say little.

## What failed

The first design hurried any slot, and rested when a block had come only in part: for 64 slots, and eight times as long after each further loss. A model then slowed 200 Gbit/s to 80, under a load that still fitted, with a queue of 1 MB. No plan meets that queue, which is gone within the slot, so the link's governor learns nothing.

| simulated, 1 s: late slots of about 19,100, by seed | |
| --- | --- |
| no haste | 34, 0 |
| haste, with rests | 259, 217 |
| haste only if the queue holds the slot, 1 MB | 12, 0 |
| the same with 8 MB, where every slot is hurried | 0 |

Any rule that learns from a loss must lose first, and one slot of the whole pool is already over the promise's 0.1% of a second. So the rests were deleted. The price is that a switch with the default 1 MB hurries only about 13 busy carriers.
