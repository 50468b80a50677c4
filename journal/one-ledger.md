# One ledger

This is the admission of release 0.2.0 (commit 499b5e6). [Admission without a lock](trunk-admission.md) has kept its tests, and replaced the rest.

**Problem.** The [first admission](admission.md) had 17 adaptive mechanisms and 67 constants. Each had mended one scenario, and nobody could say why
the whole was on time. It was not, outside the range that it had been tuned in: a port that came up at a tenth of its rate was 8% on time, a block too
large for one server was refused for ever, and a search over the whole documented range found 12 late schedules in 100.

**Choice.** One demand test with a crash term, token buckets, and four loops. All figures here are simulated, on one seed unless
they say otherwise. "The search" is `ranpool search --kinds surges`, which judges each surge's own window, and has a crash in half of its schedules.

## What a crash costs

`capacity.yaml` at 114 sites, which the first admission holds, before shards:

| rule for a partner's crash | PRBs refused | downlink blank |
| --- | --- | --- |
| Its share must fit beside everything, after the silence | 22% | 0.2% |
| **Downlink that is not yet admitted gives way**; the silence counts only against repeating a block | 14%, nearly all as excess | 0 |
| And a token rate that grows with the site's load (1 + weight, for max(1, weight)) | 1.1% | 0.6% |
| And the queue used in proportion to the tokens; more of the cores and of W | 0.15% | 0 |

The downlink is about 30% of the cores, as much as one partner of three would add, and it may be left blank. So the reserve is nearly free where there is
downlink. It is not free with a slow decoder on few servers: in `surge-cores.yaml` the surge carries 1.7 Gbit/s where it carried 2.5, and a crash there used to be late.

**Wrong guess:** that the survivor's test is enough. A partner may fill a whole slot for one standby, which then has no room for its own sites: 42% of bystanders'
attempts were refused. An owner now keeps to half of each partner's time, and offers the rest, which makes the partner consent: 2.8%.

## Conforming or excess

With two classes and one threshold, a surging site hovers at it, and its conforming blocks fill the queue. In the stadium in both directions, on 11 servers of 3 cores:

| | bystanders' attempts refused |
| --- | --- |
| Two classes; conforming downlink may use the crash window | 9 to 12% |
| It may use only the uplink's window | 1.5%, but 0.6% of the downlink is blank at capacity |
| **Each block's window grows with its site's tokens** | 0.5%, and none blank at capacity |

## What the model missed

The search found each of these. The same 300 schedules, on the server with shards:

| missed | now | late schedules |
| --- | --- | --- |
| | | 26 |
| Heartbeats were in no ledger. The books drifted from the real queue | Heartbeats are measured. The sum starts from the jobs that are unfinished | 16 |
| Later slots' packets come before this slot's jobs. A tick that was 75 us late moved the ledger by a slot | Counted as a rate; ticks are dated by their slot | 4 |
| The last code block runs alone. A standby was told "admitted" when only a part was answered | Twice the idle time is added. It is told once all is answered | 1 |

And on 700 fresh ones, of which 11 were late:

| missed | now |
| --- | --- |
| A fronthaul of 280 Gbit/s into three ports of 100 | A fixed split of the port |
| The upper layers hand in 10 MB a slot, which costs the port and the cores before anything can refuse it | The endpoint bounds it |
| Downlink that was encoded late caught up at once, and overflowed the switch | It is paced over the time that is left |
| A quiet 1-core server's fixed costs go from 0.15 to 0.55 cores within a few slots of getting work | A quiet host holds back 0.4 cores |
| Both servers expected of each other what was last granted, and took turns at granting all and nothing | A site is sure of its part of the standby's half |

## The link governor

A 10 Gbit/s link that falls to 1, for 0.9 s. The first governor was 8% on time, and so was the new one at first, for the same reason: **neither had a measurement.**
Round trips were taken only from plans that were still in time, and echoes that were still fresh.

| | late slots of about 26,000 |
| --- | --- |
| Late plans and echoes count too; cut by the queue's growth after three rises in a row | 1,048 |
| And nothing is granted behind a queue of a slot | 347; 709 once plans came in bunches, which broke the run of rises |
| **Cut at each new height of the queue, from the third** | 318, 264 and 506 on three seeds |

Most of those are the 6 ms in which slots that were already granted cross. Cuts compound for as long as the queue hides their effect, which took the
share to its floor, so they stop at half of what the link was seen to carry. Jitter of 300 us and replayed plans each passed for a queue. The falls between
trips now measure jitter, and only a site's newest plan counts.

Credit for a block larger than a slot of the link was each server's own, so three could queue at once (99.69% on time at 1 Gbit/s). Only the top dealer lends now.

## Blocks too large for one server

Splitting one between the pair needs the halves joined, a second hop, and a rule for a crash of either. Decoding it over several attempts needed only a mask
of code blocks, since progress was already kept for retransmissions. It costs the link each attempt's samples, and counts as a failed first try.
The split was not built.

## A shard's queue

With no queue allowed, a shard's ledger refused bursts while the cores were idle: 33% of PRBs at 100 sites with two shards. Allowing it 95% of its core and the
jobs' spare window held 108 sites, and made 11 of 300 schedules late. **Wrong guess:** that measured time would show a shard that is over its limit. It cannot
exceed one core, and the scheduler's rests keep it lower still, so the ledger saw room while plans waited for milliseconds. Now the wait of plans is measured too.

A standby's one limit for all its sites refused 4.8% of bystanders' attempts in the stadium. Exempting sites with a full bucket gave 0.5%, but in a pool of few sites a
surging one keeps its tokens (8 of 300 late, with the next row). The exemption now ends at half of the shard.

| tried | result |
| --- | --- |
| The downlink always gets 1.5 times its forecast, unless a partner is being covered | Blank slots in overload fell from 0.16% to none, but the forecast fed itself. Taken out |
| A bucket of 32 or 64 slots | No fewer bystanders refused, and more refusals at capacity |
| 80% of the link for the downlink, not 90% | Mends three of five schedules that overflow the switch. Not worth a tenth of the link |
| 98% of the cores and 88% of a shard | Holds 108 sites with almost no refusal, but 2.5% of schedules were late, against 0.8% at 94% and 80% |

## Offers against none

PRBs refused, default traffic, 0.5 s on seed 11 (0.1 s on seed 1 for the last row, where the ports also bind):

| pool | offers | `pool.sharing: false` |
| --- | --- | --- |
| 4 x 3 cores, 102 sites | 0.20% | 1.6% |
| 4 x 3, 108 sites | 0.08% | 2.8% |
| 3 x 16, 420 sites | 1.2% | 4.1% |

With none, 90 sites already refuse 0.19 and 1.2% on two seeds. Offers stay.

## What it cost

`ranpool capacity scenarios/capacity.yaml --simulated --set duration_s=1 --seeds 2` finds 101 sites, where fe01d04 holds 117. A carrier-slot takes about 4% more core time with
shards, and the rest is margin: the first admission kept no time for a crash, and was late in 12 schedules of 100. `surge-cores.yaml` ends at 1.5 Gbit/s in its surge, with 5% of
bystanders' attempts refused, against 2.5 and 0.2%. In the stadium in both directions, bystanders are refused 0.4 to 1.9% on two seeds and 4.4% on a third.
