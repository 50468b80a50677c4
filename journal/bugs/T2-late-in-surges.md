# T2: promise 5 breaks in some surges and overloads

**Status:** open: a few simulated surges are late, and so are a host that slows down and surges at true time

**Found by** models that searched 0.3.0's simulator and played it at true time.

**How it showed.** Promise 5 broke in 42 of 6,000 drawn surges and 24 of 500,000 fault schedules (simulated), and in 14 of 28 plays of one surge and crash at true time. It also broke in two lasting overloads that 0.3.0 kept, and when a host slowed down.

**Causes that are mended**, beside those of [T1](T1-crash-early-in-surge.md). Each was traced in a simulated schedule.

| cause | fix | test |
| --- | --- | --- |
| The crash test kept time for one partner, but a rack's servers die together. Each of them could also fill half of one survivor's time | It keeps time for a failure domain, whose servers share that half | `cases.sim-admit-rack-dies-in-surge`, `server.Ledger.ServersThatDieTogetherShareThatHalf` |
| After a crash the upper layers hand a survivor more than their 20% of its port. And a server granted before its partners' plans had come | The uplink's share shrinks by that much, and partners count for at least their last slot | `cases.sim-admit-ports-full-after-crash` |
| A slot's first block could be larger than the port, slot after slot. These were the two overloads | Later slots wait until it has drained, and `most_block_prbs` counts the port | `cases.sim-admit-thin-ports`, `sim-admit-thin-ports-tdd` |
| Small blocks and the downlink were lent 400 and 500 us beyond the time that a crash leaves | They have the last eighth of that time, and nothing beyond it | `server.LedgerWithLoans.*` |
| With two servers left, a wrong suspicion sent a fresh block's copy to the back of the repair queue | A suspect gets the copy if no other server can | `server.TwoCopies.ASuspectGetsTheCopyIfNoOtherServerCan` |
| The cost scale took tens of slots to follow a slower host | It follows three slots in a row that are over 15% slower | `server.CostScale.FollowsAHostThatSlowsDownWithinThreeSlots` |
| A standby held its refusals for an owner that had died until 243 us before they were due, and a busy shard's next round took longer | It sends them when it covers for the owner | `cases.sim-admit-standby-refuses-in-time` |
| Receiving a downlink that surges was in no ledger until it had been measured, which takes about eight slots | A rise of the bytes that are handed in comes off the host's rate at once, if it takes over 3% of the cores | `cases.sim-admit-surges-and-brief-crash` |

The last two were mended after the table below was measured. For the standby's refusals, five schedules that had been late were played on 12 seeds each: it cut their late slots from 1,167 to 90, and the runs that broke the promise from 37 to 14.
Its cost is that a very late owner has about 80 us less to grant what its standby would refuse.
For the downlink, 120 schedules were drawn with one to four cores, a surge both ways and a crash at its start. 11 broke the promise, with 95 late slots, and now 4 do, with 14. They deliver 6.5% less uplink, and 39.2% of their downlink is blank, against 38.3%.

**Result.** Simulated, on schedules that prompted none of the fixes. 0.4.0 counts a late refusal as early, and these figures do not ([T8](T8-late-refusal.md)).

| | 0.4.0 | now |
| --- | --- | --- |
| 2,500 schedules of `search --kinds surges --seed 6200000` that break promise 5 | 18 | 5 |
| Their late slots in all, and the most in one | 13,828 and 7,121 | 47 and 26 |
| PRBs refused and downlink blank, mean of their shares | 38.2% and 9.4% | 38.9% and 11.7% |
| Uplink delivered, geometric mean | 1 | 0.989 |
| `sim-admit-crash-early-in-surge` on 16 seeds: late slots | 13 | 0 |
| A crash at each of 31 moments of a surge's first 30 ms: late slots on three servers, and on four | 10 and 0 | 1 and 0 |
| The same: Mbit/s delivered | 7,949 and 11,381 | 7,692 and 11,194 |

None of the runs of the last three rows broke the promise. Neither version was played at true time for this.

**What is left.** All five have a crash.

- Two have servers of one to three cores and a downlink that surges just before the crash or a restart. They were not played again. In the four drawn surges of that kind that still fail, the late slots are the dead server's. That was not traced.
- Three have code blocks of over 200 us, which nothing can interrupt. In two an answer came after its slot, and in one a block of the dead server was late.
- Seed 993000966 has no crash. Its code blocks of 275 us hold up a shard's round, so the refusal of a block that was offered to the standby leaves too late. It broke the promise on 2 of 16 seeds.
- With 25 or more sites to a core, a surge's plans alone can put a shard behind (seeds 7101927 and 7301915). Seed 7301735 is late in its first slots, before any surge. That was not traced.
- When every server of a full pool slows to half at once, 13 to 38 slots of 18,000 are late, against 48 to 101 (with a patched simulator, since a scenario cannot slow a host). Four slots are granted before any job can show it.

At true time a surge with a crash still breaks it in most plays on the default transport: see [the costs](../true-time-costs.md).

The figures above are from before [the cores' test was rewritten](../one-demand-test.md). `cases.sim-admit-crash-as-downlink-surges` now holds on its 15 seeds, but [some drawn surges](../one-demand-test.md#a-wider-margin) still break the promise.

Three peak cells that overload their pair of Zen 3 servers have [1.5 to 3% of slots late](../idle-cores-and-late-surges.md#live) at true time. Most of those [begin at the rig's site](../wide-blocks-and-stretched-windows.md#why-peak-cells-are-late).

**Test.** `cases.sim-admit-late-in-a-tdd-surge` and `upper.SubmissionsInSmallPackets.*` for the downlink. `cases.sim-admit-plans-of-many-sites`, `sim-admit-owners-overbook-a-shard` and `sim-admit-rack-overdraws-a-survivor` are for the last three causes. No marked test shows what is left, since a scenario cannot slow a host.

**Cost.** As in the table. Where half of the sites fill two-core servers, 2% of the downlink is blank, against 0.2%. A surge on eight servers in three racks carries 30% less. One-core servers in two racks refuse much more, and shed their downlink until that was mended ([T14](T14-small-servers-shed-downlink.md)).
On ports of under about 2.5 Gbit/s for each antenna, a MAC that keeps to `most_block_prbs` makes narrower blocks.

**Tried.**

- Sharing a survivor's half among all of a rack's servers that might stand by on it, though they own no site, refused up to 43% in large racks with few sites.
- Charging 0.5 ns for each byte of a rising downlink, where it is 0.2, refused more and was no better.
- No loan at all: twice as many bystanders refused, and 3 to 5% of the downlink blank, in `sim-admit-wide-surge-bystanders`.
- That case has a heavy bystander whose waiting wide blocks kept its small ones out of its cut plans. A plan of up to 16 entries is now not cut. A least headroom of 4 did as well, but cost a deep overload 14% of its uplink.
- A cost scale that follows two slots had fewer late slots when the hosts slowed, but took a slow decoder's spread for a slowdown.
- An admission that did not land: see [the time that TDD leaves](../speed-left-out.md). It was late in 36 of 5,000 schedules, and 0.2.0 in 29.

Under `DDDSU`, 5 of 500 fresh surges were late, and 2 still are after [nine more causes](../idle-cores-and-late-surges.md#why-surges-were-late) were mended.

**In 0.7.1.** The upper node's bound counted bytes and not packets, and servers kept time only for the downlink of the last slots. [Both are mended](../bounds-at-the-sender.md), which took the late ones of 1,000 drawn surges from five to one.

Three more causes were then traced, and [bounded at the sender](../refusing-less.md).

| seeds | cause | fix | cost, simulated |
| --- | --- | --- | --- |
| 7301915, 116000546 | Each site could add 16 entries to its plan, and nothing bounded their sum | All sites' bursts come to 200 entries a shard | Bursts start more slowly with many sites to a shard. These two carry more |
| 116000437 | A shard kept no time for a surge of the downlink, and several owners overbooked it | It keeps that time, and as standby has surging sites take back what it cannot bear | None seen. This one carries a tenth more |
| 115000160 | A rack's servers together overdrew the time that a survivor keeps for their crash | The survivor has surging sites take that back too | 13% less uplink in that surge than without the rule |

The last rule at first left out the time for noticing the crash. It held on ten seeds, and failed on two of eight after an unrelated change of timing.
None of 300 fresh surges from seed 117000000 was late. That search ran before this time was added, and before the credit halved in an outage.

Of 600 fresh surges on 06b48cf7, seed 173400452 is late. It was not traced, and `search.Search.ACrashInAWideSurgeMakesNoSlotLate` is marked. Most of the lateness at true time was [T1704](T1704-first-slots-are-granted-on-a-guess.md).

Of 3,500 fresh surges on dcb76a93, from seed 510000000, two break promise 5 and no other. Neither was traced, but each is like a kind under "What is left".

| seed | what it has | late | without its crash | marked test in `search.Search` |
| --- | --- | --- | --- | --- |
| 510001078 | 86 sites on five servers of three cores, and surges both ways | 11 of 2,963 slots | 11 of 3,379, so the crash is not the cause | `ACrashInASurgeBothWaysMakesNoSlotLate` |
| 510001201 | Code blocks of 297 us, and a crash 4 ms into a surge | 2 of 5,803 slots, both the dead server's | None | `ACrashInASurgeOfSlowBlocksMakesNoSlotLate` |

**After 0.7.1.** [Full pools with late surges](../surges.md#searching-full-pools) are now drawn. With a crash, 7 of 123 break the promise by one to six slots, and 5 do in 0.7.1. Those that were traced are the dead server's wide blocks, which end about 100 us late at the survivor. Starting their serial part first did not help.

The wide surge's test, now `search.Seeds/ACrashInAWideSurge`, has lost its mark, since none of 72 seeds is late. Which change did that was not traced. The surge both ways is late on 1 of 24 seeds. The slow blocks were late on 3 of 72, and their test starts at such a seed.
