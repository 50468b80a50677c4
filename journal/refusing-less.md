# Refusing less, with no more late slots

[The bounds at the sender](bounds-at-the-sender.md) refused load that would have been on time ([T1153](bugs/T1153-needless-refusals.md)), and some surges were still late ([T2](bugs/T2-late-in-surges.md)). A model printed each server's books and its link governor, slot by slot. All figures are simulated.

## The cores

The schedules are those of `search --kinds surges`. Any change of timing moves the overload's figure by about 60 Mbit/s.

| each row adds to the last | `tdd-cores` refuses | `overload-both-ways`, Mbit/s | late runs of 116000437 | of 115000160 |
| --- | --- | --- | --- | --- |
| As it was | 2.2% | 3,696 | 5 of 6 | 0 of 6 |
| Time is kept only in slots with a downlink, and is no queue | under 1% | 3,766 | | 7 of 10 |
| Each shard keeps time for it too | 0.2% | 3,782 | 1 of 10 | |
| The usual encoding gives way to it | 0.3% | 3,892 | 5 of 10 | |
| A standby refuses what overbooks its shard | | 3,884 | 0 of 12 | 3 of 8 |
| **And what a rack's crash would leave it too much of** | 0.3% | 3,884 | | 0 of 10 |

Schedule 115000160 has no surge of the downlink at all. The time kept for one had only padded its margin for a crash.

- A standby that refused every overdraft of its host's margin took `tdd-cores` to 3.4% and the overload to 3,595. A tolerance let the late runs back in before it mended those. One owner already leaves its standby half of its time at most, so the rule is only for domains with several.
- Recovery from kept samples slowed from 1.37 s to 1.53 in `sim-loss-slow-recovery`, and which change did that was not found. A refusal of those samples now drains the queue as a starved block does, which gives 1.43 s.
- An owner that never takes back a declined offer left 4 of 10 late. So did a standby that expects such a block again.

## The link

Grants show in the link's queue four or five slots later. So any rate above the true one, held for that long, makes slots late. One larger slot is bounded whatever the delay.

| | `link-dips` refuses | falls that are late again |
| --- | --- | --- |
| A third above what the link delivered | 8.5% | 6 of 40 |
| What it delivered, and one larger slot | 8.1% | 2 to 4 of 40 |
| **A recovery counts only if the uplink had been steadily full** | 7.8% with the quicker credit | 2 of 80 |

Two smaller probes were no better than one.

Each block that starts while the credit is short counts as refused. A credit that doubles after two granted plans raised the refusals of a link that stays slow from 83 to 84%, and after one to 87%. So it doubles only just after a plan had no answer.
That left one seed of the stutter at 7.4%. Halving it as quickly during the outage took that to 6.7%, and its late slots from 2,205 to 1,664. Restoring all of it at once gained nothing.

## Plans

In `sim-admit-plans-of-many-sites`, each site could add 16 entries to its plan at once.

| new entries for a shard | late slots | uplink, Mbit/s | downlink blank |
| --- | --- | --- | --- |
| 667, as it was | 736 | 1,852 | 29% |
| 400 | 0 to 179 | 2,479 to 3,018 | 1 to 10% |
| **200** | 0 | 3,207 | 1% |
| 100 | 0 | 3,374 | 0.7% |

A lower bound holds back more of an ordinary burst.
