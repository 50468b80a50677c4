# Why peak cells are late, and which refusals are needless

## The problem

Peak cells were admitted and then late, and the busy hour was refused on half-idle cores ([the runs](idle-cores-and-late-surges.md#live)). A model printed the terms of the test at each refusal in the simulator, and timed each step of each block live.
Figures are simulated unless they are marked. Live ones are from a 32-vCPU AMD EPYC (Zen 3), at true time, in runs of 2 s.

## Why peak cells are late

Two live runs of `peak-cells.yaml` missed 88 of 8,643 granted blocks.

| what happened | blocks |
| --- | --- |
| The site sent the last sample over 200 us late, or never | 61 |
| The block was decoded in time, but its copy or its verdict was late | 19 |
| Its decoding ended too late | 7 |
| It had no answer | 1 |

So most misses begin at the rig's site. Of the rest, most were parts of a block that combined two or more receptions. Each part's NACK counted as a failure, so the parts cycled through one to four receptions. Their estimation took a median of 165 to 206 us on one core, against 34 us for a first reception.
Gathering takes 0.12 ns a byte, and the check and digest 0.22 ns. Neither is in a table, but together they were a tenth of a job. A copy takes 130 us, and 650 us at p99, where the deadline allows 40.

## What each change gains

*Stress* is 160 drawn `DDDSU` pools of one to six cores a server, up to three times slower than the tables, with thin links and two crashes. One late slot breaks promise 5 in so short a run.

| change | measure | without | with |
| --- | --- | --- | --- |
| The cores decode during a stretched window, all but one block of each site | Refused, of 160 busy carriers on 8 servers of 4 cores behind 100 Gbit/s, with a crash; two seeds | 11.4, 15.5% | 2.7, 4.8% |
| | Mbit/s up on 6 such servers | 2,138, 2,123 | 2,340, 2,296 |
| A host's own crash and its partner's have a running sum each | Refused, in 0.3 s of 24 default sites on 12 cores with the tunable decoder | 22.7% | 16.4% |
| A part that has passed adds no reception | Mbit/s up of peak cells, three times slower | 228 | 283 |
| | Stress: runs that are late | 14 | 7 |
| A block's copy is serial work | The same | 7 | 5 |
| An upper node ranks a site by its last slot, if that is above its mean | The worst bystander's blank slots beside a stadium's downlink | 7% | under 5% |

The two rows of stress also had the price below, and counts so small vary by chance. All of the changes together, against 11136f96:

| schedules | late before | late now | uplink |
| --- | --- | --- | --- |
| Stress | 13 | 9 | 1.049 |
| Stress on fresh seeds | 12 | 7 | 1.047 |
| 400 fresh surges, from seeds 330000000 as drawn and 331000000 with `DDDSU` | 0 | 1 | 1.003 |

That one, seed 330000126, misses one block of a dead server as a rack dies. The cores refuse nothing in it, and neither version is late on 12 other seeds of it. It was not traced.

`field.yaml` now holds 49 sites, against 57 with no admission through a crash. `capacity.yaml` with `DDDSU` holds 84, against 104.

**This set was not played live**, so its gains are leads.

## What failed

**A learnt price for the serial steps**, with parts that are sized by all that runs on one core ([the patch](paths/serial_price.patch)). It left 3 stress runs late. Live, in peak cells with three, three, two and one carrier a site:

| | slots that the pool missed | Mbit/s up |
| --- | --- | --- |
| Neither | 9, 17, 10, 3 | 194, 241, 400, 842 |
| The price | 7, 1, 10, 5 | 157, 178, 341, 804 |
| The price, the copy and smaller parts | 4, 4, 1, 0 | 76, 114, 298, 551 |

It was then played live with all of the changes above, by turns with c9947b9b, on three seeds. Peak cells still broke promise 5 in two runs, against three. Three busy carriers a core lost 1 to 8% of their uplink.
Behind a thin link the busy hour lost 15 to 28% of its uplink on DPDK, and 24 to 31% on UDP, since each part sends all of its samples again. With gathering given a cost, the simulator lost 21% too: 10% by the smaller parts alone, 5% by the price alone and 1% by the copy. Without the first two it loses nothing.

- A floor for the stretch at what the link needs only turned refusals for the link into refusals for the cores.
- A headroom of blocks that halves at a refusal changed nothing. With no credit for load, an overload delivered 4 to 5% less.
- Offering the standby even the blocks that are mostly packets changed nothing.
- Ranking idle servers first among the spares did not give [T215](bugs/T215-two-core-servers-refuse-after-a-rack.md) an answer.

## The margin for a lost partner is not the lever

On four servers, each owner's sites are already spread over all three others, and owners are dealt by load. These are the busy hour's refusals at a slowdown of 3, on one seed.

| | three carriers a core | four |
| --- | --- | --- |
| As shipped | 36% | 49% |
| No margin for a crash at all | 23% | 45% |
| 97% of the cores and all of the window | 17% | 37% |
| No admission: slots on time with no fault, and with a crash | 99.8, 98.5% | 98.5, 84.8% |

So even three a core are past what such a host does in time. Only cheaper work can carry them.

The half-idle pool of 24 sites refuses 3% with no margin, and with no admission only 82% of its slots are on time. Its refusals are bursts of single sites, which one server would have to finish after a crash.
In a stadium, a server that shares two surging sites keeps time for one partner's half. By that reckoning it is about two thirds of 86% busy, and not the 75% that was hoped for. That case was not traced.

## What is left

- The first slots are granted at the tables' speed, before any job has been timed. On a slow host a whole carrier's block is then late, as in three of the stress runs.
- Nearly all other late stress slots were wide blocks, at a crash or in the slots after it.
- One scale serves encoding and decoding. In peak cells on a Zen 3, encoding takes 3.5 times its table and a first reception 2.2 times, so parts are smaller than they need be.
- With ports of 0.5 Gbit/s (T18), a server counts its partners for at most half of its port, and nothing holds them to that. This is a guess from the code.
