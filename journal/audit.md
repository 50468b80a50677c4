# A second checker, and ten minutes of faults

The newest results are those of [0.7.0](#the-check-of-070). Earlier live results for promise 5 rest on a rule that called a missed slot rig-late too readily ([V302](bugs/V302-every-miss-of-a-busy-site-is-rig-late.md)), so some of those slots may be the pool's.

## The problem

Every claim that the promises hold rested on one checker, and on runs of seconds. A rule that it left out, or an error that takes
minutes to show, would pass unseen. So a second checker was written from the promises, `docs/guarantees.md` and the documented
history format, without reading `src/rig/check`. It is in `tests/audit`, in Python, so that it can share nothing by accident.

## What is promised, and the rule for each

| promise | claim | rules in `findings.py` |
| --- | --- | --- |
| 1 | An attempt ends once, by a deadline that only the site's clock can move | `two_outcomes`, `outcome_after_deadline`, `deadline_moved`, `block_without_outcome` |
| 1 | A block is sent unchanged until its ACK, and never after. No number is used twice, whatever a site forgets | `resent_with_other_bytes`, `sent_after_ack`, `sent_after_leaving` |
| 1 | It is delivered once, intact, and only after its ACK | `delivered_twice`, `delivered_corrupt`, `delivered_without_ack`, `delivered_before_ack` |
| 1 | Or it is marked in doubt, if its site has lost its memory or was removed | `doubted_without_cause` |
| 2 | At the ACK, servers in two failure domains hold the device's bytes; a life dead for 10 ms does not count | `ack_before_two_copies`, `ack_in_one_domain`, `ack_on_dead_copy`, `held_corrupt` |
| 2 | One crash never takes the servers' last copy, and is repaired within 100 ms unless another fault hinders that | `last_copy_crashed`, `not_repaired` |
| 2 | Nothing is lost while its site remembers, and only a reboot makes a site forget | `lost_while_site_remembered`, `forgot_without_reboot` |
| 2 | What is lost is named to the application, and only once no copy is left. That still breaks the promise | `lost_in_silence`, `lost_with_a_copy_left`, `lost_with_every_copy` |
| 3 | A user's blocks and gaps come as 0, 1, 2. What a reboot takes from the application is owed again | `out_of_order`, `gap_without_cause`, `rewound_without_reboot` |
| 3 | A user ends once, on its site's word, its reboot or its removal, after its last block and before its place's next user | `ended_without_word`, `orphaned_without_cause`, `ended_out_of_turn`, `delivered_after_end`, `place_taken_early` |
| 3 | A user is set aside only once its site has lost it, and goes on in order by its own cursor | `aside_without_cause`, `aside_out_of_turn` |
| 4 | A running site airs only its own carrier's slots, once, in order, as submitted | `aired_by_another_site`, `aired_twice_or_backwards`, `aired_wrong_data`, `aired_while_stopped` |
| 5 | A refusal comes before the slot's samples are due to have left | `refused_late` |
| 5 | 99.9% of admitted slots are on time, through overload, full disks, and stops of servers and upper nodes | the share outside other faults and the 50 ms after them, and the share within each surge |
| | No user stops: every block is acknowledged in the end, and every user that went ends. Memory is flat and under 1 GB | `never_acked`, `never_ended`; `memory.py` |

Each rule has a planted violation in the tests. Sixteen counts and four verdicts must also equal those of `ranpool check`.
The sections up to [the drill](#the-drill) are about 0.1.0, whose rules let a power cut take what was within the spool's bound.

**What neither checker can see.** The history has no line for a freed copy, so one that is freed too early shows only if it is then
missed. It has no time for a refused block's samples. Both trust the sites' and servers' records, the history printer, and its digest of a submission.

**What has no rule here.** The failover times, the window of 64 blocks, the limits on memory and packets, the spool's bound, the alerts, and that a returning server catches up before it answers.
A drain is judged as a crash, so one that leaves a single copy passes if that is repaired. Keys, nonces, counters and the pool map's store are left to the other tests.
Of the server's aims, only lateness within surges is judged, and not its scaling or its takeover time.

## Method

`soak.py` draws an episode every 3 s: one to three overlapping faults of 1 ms to 1.35 s, dealt from a shuffled deck of 15 kinds, with at
most one server crash. Server 0 is never restarted unless `--kill-any` is given, since a restart would hide a leak.

All live runs were at `time_scale: 1` on idle 8-core AMD EPYC virtual machines, with 3 servers of 1 core, default traffic, and 4 sites
unless stated. Polling with a site that can be stopped takes 9 cores, so the soak was run in four ways that between them cover it.

## Ten minutes

On 375ea70 with the fix of finding 1. Promises 1 to 4 held by both checkers in all four, and no user was stuck.

| `soak.py` options | events | server kills | blocks delivered | peak MB | longest life's MB, by quarter |
| --- | --- | --- | --- | --- | --- |
| `--seed 101 --faults no-site-stops` | 401 | 31 | 13,302,070 | 294 | 137, 197, 197, 197 |
| `--seed 102 --sites 1 --set carriers_per_site=12` | 375 | 25 | 9,548,094 | 186 | 158, 160, 160, 186 |
| `--seed 103 --kill-any` (threads sleep) | 374 | 25 | 12,827,718 | 119 | 92, 100, 117, 119 (157 s) |
| `--seed 104 --faults no-site-stops --set decoder.kind=tunable` | 391 | 30 | 6,673,951 | 135 | 125, 130, 135, 135 |

The longest that a block stayed on one server after an unhindered crash was 10.8 ms. In the three runs that polled, 99.96% to 99.997%
of the slots that promise 5 covers were on time, or 99.88% to 99.96% with rig-late slots counted.

Three more runs on fe85a37, of 4 to 5 minutes (seeds 701 to 703), also kept promises 1 to 4. Seed 703 had only surges, fades and server
faults: 99.98% of its slots were on time without rig-late ones, and server 0 stayed at 118 MB throughout.

## Findings

**1. Promise 2 read as broken in all four soaks at first** (13, 3, 7 and 2 blocks), by both checkers alike. Each case traced was at the
instant that a site's clock was set back. The live runtime converted an arrival with the new offset, and the history converted it back with
the larger offset of a clock that stands still, so the ACK was dated before its copies. The simulator did it right, so no search could find
it. The runtime was fixed, with a test; the checkers and seeds stayed as they were.

**2. Large blocks starved in a pool that was mostly idle**, with all five promises reported as kept, because the drain acknowledged them.
One waited 448 s in a soak. Such a block is its carrier's oldest and takes its PRBs in every plan, so the other users suffer too.

```yaml
{duration_s: 2, sites: 4, pool: {servers: 3, cores_per_server: 1}, decoder: {kind: tunable}}
```

Admission now makes way for a block that has waited (11225c2). Simulated, with 4 cores and `us_per_block: 100`, the longest wait fell from
the whole run to 14 ms. It is no cure where the block is too large for a server: on fe85a37 the scenario above leaves 12 users stuck,
where it left none before, and 2 cores at 100 us leave 19. `docs/guarantees.md` now states that limit. With all of the slack for such a
block (992e872), the first scenario has no stuck user, though 97.5% of its PRBs are refused. The second has 12, and now breaks promise 5
with no fault (99.86%, against 99.99% on fe85a37).

**3. Giving admission 60% of the decoding time broke promise 5.** Live, 20 s of surges alone with the tunable decoder at 10 us, the same
six seeds (641, 642, 651, 652, 661, 662) on the same three machines, without rig-late slots:

| commit | admission's share | on time, whole run | runs broken | within surges |
| --- | --- | --- | --- | --- |
| 5e64600 | 50% | 99.93% to 99.98% | 0 | 99.77% to 99.93% |
| 375ea70 | 60% | 99.85% to 99.94% | 2 | 99.53% to 99.71% |
| fe85a37 | 50% | 99.93% to 99.99% | 0 | 99.78% to 99.95% |

**4. Within surges, one-core servers miss 99.9%**, which the whole run's share hides: five of the six last runs above. With server
faults too, one 30 s run in two on 5e64600 broke the promise outright (`--faults covered --kill-any --every 2 --seed 424`, 99.89%); those
schedules sometimes stop two servers at once, which is more than it covers. With LDPC, surges alone gave 99.98% to 100% in four runs,
and with server faults 99.73% to 100% in eight. Simulated, 10 of 40 schedules on 5e64600 were below 99.9% within their surges of under
0.1 s. The rig also runs late in up to about 2% of a surge's slots on machines this small, and those are left out of these figures.
On 2953315, in 15 s runs with server faults, LDPC kept the promise in both (99.96%, 99.97%) and the tunable decoder in one of two
(99.93%; 99.88% with `--faults covered --kill-any --seconds 15 --every 1.5 --seed 11986`).

**5. A refusal can come up to 2 ms after its slot** when a server is behind. No sample has left, so the guarantee's words hold, but the slot
counts as refused rather than missed. It was seen in most overload runs before 5e64600, and rarely since.

**6. Memory is bounded, but is a high-water mark.** The rule for flat, fixed beforehand, is that a life's last quarter is within 10% of its
second. Seeds 102 and 103 fail it. In seeds 101 and 102 every step came while the upper node was away, the largest with a surge on top, and
nothing grew between steps. Seed 103 starts lower and ends at about the size at which polling servers start.

**Repeated on 4bb7313**, which takes 992e872 out again, with seed 2918 on the development machine: 30 s of every fault, and 15 s each of overload with LDPC and with the tunable decoder.
Promises 1 to 4 held by both checkers. Promise 5 held over each overload run (99.93%), and was missed within the surges (99.83%).

## With the spool, churn and the zero-copy path

Users came and went in every run. Promises 1 to 4 held in all, by both checkers. On-time shares are of the slots that promise 5 covers, without rig-late ones.

**Soaks**, 180 s each at true time, with `--every 1.5 --vary`, on the 8-core machines. Seeds 8100 to 8103 ran on 3311426, and 8104 to 8107 on 2198052.

| seeds | other options | blocks delivered | users ended | on time | within surges |
| --- | --- | --- | --- | --- | --- |
| 8100, 8104 | `--faults no-site-stops --power-cuts` | 7,694,963 | 658,128 | 99.991%, 99.999% | 99.97%, 100% |
| 8101, 8105 | `--sites 1 --set carriers_per_site=12 --power-cuts --kill-any` | 5,322,284 | 2,386,175 | 99.968%, 99.989% | **99.78%, 99.85%** |
| 8102, 8106 | `--faults no-site-stops --power-cuts --kill-any` | 7,478,074 | 2,999,614 | 99.992%, 99.997% | 99.97%, 99.98% |
| 8103, 8107 | `--faults no-site-stops` | 7,627,405 | 3,303,337 | 99.985%, 99.995% | 99.96%, 99.99% |

Of the 144 power cuts, six came in traffic, and only one of those lost anything: 97 blocks, at most 1.4 ms old with `spool.after_ms: 0`. Churn or another fault had probably
emptied the others of traffic, so that cut now comes alone, 80 ms into the outage. In the first four runs no server passed 270 MB.

**Full capacity**, 336 carriers on 12 cores of the development machine, on 3ae510d. Promise 5 was missed in both.

| run | blocks acknowledged | lost in the last cut | on time |
| --- | --- | --- | --- |
| Seed 8301, 6 s, `--faults no-site-stops --power-cuts`, MTU 1500 | 2,001,239 | 80, at most 2.1 ms old | **96.3%**, with misses throughout the run |
| Seed 8302, 4.8 s, `--faults covered`, MTU 9000, samples resent | 2,098,136 | | **99.81%** |

**Five machines**, started by hand on a network with an MTU of 1500, **in time stretched 40 times**. Seed 8200 had a power loss during an outage of the upper node, a drain, a partition,
1% loss, a running site removed and added, and a power cut of all servers after the traffic: all 71,415 blocks were delivered. Seed 8201 had its cut in traffic, and lost 1,221
of 117,351, at most 20.8 ms old.

**7. A little loss can stop all long datagrams for 30 s.** In seed 8201, with `fronthaul.mtu` left at 9000, 8 s of 3% loss filled the kernel's 4 MB for fragments on one host. It then put no datagram together until
they timed out, and 42% of the run's downlink slots were blank. Copies and submissions are fragmented on any real network. `doctor` and the runbook now say what to set, and [that cures it](operating.md#fragments) in stretched time.
Cutting them to the MTU in the protocol would be the cure, and is not built.

**8. With a loopback MTU of 1500, nothing worked**: 1 block of 576 was acknowledged. Sockets forbade fragments on loopback, and the kernel's refusals were not counted. They now forbid them only where any packet fits, and `unsent_datagrams` counts the refusals.

**9. The new features had loosened some checks.**

- Both checkers took the upper node's word that a site was removed, and then excused blocks that were delivered without an ACK or dropped. The second now needs the operator's word, the
  fault search fails on any such block, and neither checker excuses any once the site itself has dismissed the user. `ranpool check` alone still takes the word.
- The spool is on by default, so a restarted server could hide a lost last copy in the drain tests and the search's saved schedules. They run without it again.
- The fuzzers took a later user's mark for an earlier one's, and did not look at ends.

The second checker was loosened in two ways, as the documents require: a user behind a permitted loss need not end, and a gathered run's measured clock offsets and unrecorded moments are allowed for.

## Repeated on c80391a

Promises 1 to 4 held by both checkers in all seven live runs, each played once. On-time shares are as above, with rig-late slots counted in brackets.

| run | blocks delivered | lost in a power cut | on time | within surges |
| --- | --- | --- | --- | --- |
| The four soaks, seeds 9000 to 9003 | 14,406,686 | 913, at most 22.6 ms old | 99.991% to 100% (**99.899%** to 99.96%) | 99.976% to 100% (**99.82%** to 100%) |
| Five machines, seed 9100, time stretched 40 times | all 71,866; one second copy unverified | none; it came after the traffic | 100% | |
| 240 carriers on 12 cores, seed 9200, `--faults no-site-stops --power-cuts` | 1,683,600 | 1,669, at most 21.6 ms old | 99.96% (**98.96%**) | 100% (**94.1%**) of 630 slots |
| The same size, seed 9202, `--faults covered`, samples resent | all 1,859,151 | | 99.97% (99.94%) | **99.72%** (**99.67%**) |

The last two are smaller than the earlier 336 carriers because the host was slow, so they do not show that those misses are cured. In seed 9202's surges, 78% to 92% of what other sites planned was refused.
Simulated, `ranpool search` failed none of 10,000 schedules from seed 8200000, and none of 3,000 with `--power-cuts` from seed 8300000.

**10. Neither checker objected if a user ended behind a permitted loss**, which would skip the lost block. A planted end passed the second checker, and `ranpool check` had no rule for it.
The product did not do it: of 767 users that left behind such a loss in six simulated runs (seeds 9300 to 9305), none ended.

Both now count such an end against promise 3, unless the user was an orphan by then: removing its site is how an operator ends a user at a gap. Each has
the end planted, and a removal that comes too late. `ranpool check` takes the upper node's word for the removal, and the second checker needs the operator's (finding 9).
One change added both rules, so unlike the others they were not written apart, though they share no code. With `power-cut.yaml`, the modelled PHY and
`traffic.user_stay_s=0.2`, seeds 9300 to 9302 lost 275 blocks and ended 10,847 users, and passed both.

Changes to checks were reviewed too:

| change | can it hide a violation? |
| --- | --- |
| A user behind a permitted loss need not end (6ab8562) | No. A loss before the bound, a restored block and another user's missing end are all still found when planted |
| Measured clock offsets (6ab8562) | Not in the rule, which only undoes `gather`'s shift. But the order of events on two hosts is only as good as the offsets: within 165 us in seed 9100 |
| History gaps (6ab8562), widened (70bb95a) | Yes, in gathered runs: an ACK on one copy passes as `copies_unverified` if the block was in flight in a gap. Widening takes a gap to at most 40 ms of wall time, also when two servers merely crash that close together. Deaths and the spool's bound do not move |
| `runtime_test.cpp` and `framing_test.cpp` since 29d62ab | No assertion was weakened. The stalled job is never in a batch, so nothing there shows that a stalled core holds up to five other small jobs, which costs time only |

## Repeated on ecaa524

Each run was played once, on a seed fixed beforehand. **One lost blocks from before the spool's bound** (finding 11), and **one broke promise 5** (finding 12).
Promises 1 to 4 held by both checkers in every other. On-time shares are of the slots that promise 5 covers, with rig-late slots counted in brackets.

**Full capacity**, at true time on the development machine: `soak.py --seconds 4.8 --every 0.6 --servers 4`, with 3 cores a server, 3 upper nodes, 40 Gbit/s and `traffic.user_stay_s=2`.
Seed 9404 was added after the other three, to repeat the faults and MTU that gave 96.3%.

| seed | sites, MTU | faults | blocks delivered | lost in a power cut | on time | within surges |
| --- | --- | --- | --- | --- | --- | --- |
| 9401 | 96, 9000 | `no-site-stops --power-cuts` | 2,140,075 | 4,038, at most 21.8 ms old | 99.99% (**98.73%**) | 100% (**46.8%**) |
| 9402 | 96, 9000 | `covered` | all 2,436,747 | | **99.87%** (**99.84%**) | **97.6%** (**97.3%**) |
| 9403 | 84, 1500 | `covered` | all 2,196,426 | | 99.92% (**99.60%**) | 99.97% (**99.67%**) |
| 9404 | 84, 1500 | `no-site-stops --power-cuts` | 1,847,393 | **6,976, at most 54.2 ms old** | 100% (**99.30%**) | none covered |

Seed 9401 does not show promise 5 either, since over 1% of its covered slots were rig-late. The pool works off a backlog slowly at this size: 77% to 87% of planned PRBs were refused in each run.

**Elsewhere.** The soaks are the four above, for 120 s each at true time. The first four seeds all drew `spool.after_ms: 20`, so four more were added, which draw 0. No server passed 253 MB.

| run | blocks delivered | lost in a power cut | on time | within surges |
| --- | --- | --- | --- | --- |
| Soaks, seeds 9504 to 9507 | 9,454,703 | 851, at most 20.3 ms old | 99.995% to 100% (99.97% to 99.995%) | 99.996% to 100% (**99.75%** to 100%) |
| Soaks, seeds 9508 to 9511 | 9,231,877 | 66, at most 2.7 ms old | 99.986% to 99.998% (**99.87%** to 99.96%) | **99.88%** to 100% (**98.2%** to 99.98%) |
| [Kestrel on 42 machines](operating.md#kestrel-on-ecaa524), seeds 9601 and 9602, time stretched 300 times | all 1,228,774; 552 second copies unverified | none | 100% | 100% |

The second checker objects to the surges of seed 9508 (28 late slots of 22,866) and of seed 9511 (1.7% rig-late).
Simulated, `ranpool search` failed none of 10,000 schedules from seed 9700000, and none of 3,000 with `--power-cuts` from seed 9800000.

**11. A slow disk let a power cut take 283 acknowledged blocks from before the bound**, 50 to 54.2 ms old, in seed 9404. Both checkers report promise 2 as broken.
`ranpool check` counts 471 blocks, with those left waiting, and counts them against promise 1 too. The second checker counts 466, against promise 2 alone.

A write takes all that is due, so the newest slot in it dates it. The spool's files then give:

| air time, ms | |
| --- | --- |
| 4,393.8 | An upper node is killed. Its blocks fall due from about 4,412 |
| 4,437 to 4,438.5 | All four servers begin their first write of those, 2.1 to 3.2 MB each. In seed 9401 a write began every 4 to 5 ms |
| 4,460.5 | One server begins its next. No block that it held and lost was over 37.1 ms old |
| 4,473.9 | The cut. The other three have written nothing more, after 35 ms. All 283 blocks were on two of those three |

The bound allows a write and sync 14 ms, and holds only while `spool_overdue_seconds_total` is not rising. It rose on all four servers, by 0.25 s in all, and the log said that the disk was slow, first about 0.1 s before the cut.
So the loss is outside the guarantee's words, and no error in the spool was found. Neither checker reads that counter, and both were left strict.

That all four were freed together points to the one disk that they shared. It also took this run's 1.5 GB of history, and 1.4 GB from two runs just before. Why it stalled was not recorded.
With this traffic, a wait of some 25 ms and one slow write after it are enough to pass the bound.

**12. The start of a large surge makes slots late for about 6 ms**, on servers of three cores with 24 sites each. That broke promise 5 in seed 9402. Its 2,282 late slots, without the rig's:

| slots | when |
| --- | --- |
| 938 | at the start of a surge of 11 times the demand, with no other fault |
| 845 | at the start of one of 4.3 times, 4 ms after a server was paused |
| 243 | in one spell of 6 ms, with that server still paused and the backlog being worked off |
| 109 | at a pause and at a crash, each within a surge. At the crash, 299 of 361 code blocks were on time |
| 147 | elsewhere |

In the first, the blocks planned for a slot rose from 296 to 3,066. The servers granted 1,630 of them, of 2.5 PRBs on average: five times the usual blocks, for a quarter more PRBs.
All four then ran over 250 us behind, and 96% of the carriers admitted in the next three slots were late. After that, plans went unanswered and refusals came after their slots (finding 5; 1,149 slots in the run). From 6 ms on nothing was late.

It needs no fault and no stall of the host. With `capacity.yaml`, seed 9410 and six surges of 35 ms (`sites: 0-55, uplink_load: 1.0`, every 0.5 s from 0.4 s), 886 of the 913 late slots came at the first start. **Simulated, all 784 did.**
The other five began in the first one's backlog, and added almost none. Over the run that is 99.93% (99.89%), and simulated 99.94%. With half the sites (seed 9411), three starts of six had 217 to 307 late slots, but the rig was late in those too.

So admission takes on more small blocks than the servers' turns can handle when it comes from calm. Which cost it underestimates was not isolated.
[The start of a surge](admission.md#the-start-of-a-surge) describes the fix (870dc73). Finding 14 is what it leaves.

**13. With an MTU of 1500 the switch emulator is at its limit.** It ran late for 1.3 s of seed 9403, against 22 ms of seed 9402, and 4,867 of the 6,043 late slots were the rig's. So that run's 99.92% leaves out much.
Of the other 1,176, 810 came in the first 20 ms of a 20 dB fade, as retransmissions doubled the blocks while a server was paused. The earlier 96.3% did not recur.

Changes to checks were reviewed again:

| change | can it hide a violation? |
| --- | --- |
| `gather` leaves the fibre out of the doubt (35db937) | No more than before. The same delay comes off both directions, so only the choice of route changes, and no checker reads the doubt. In the five runs on fragments, the old offsets made some trip 97 to 105 us quicker than possible, and the new ones none: the alarm was false. On six machines, stretched 40 times, with the sites' clock set ahead and 1% loss from one server, both checkers found `ack_before_copy` (549 and 532 times) and `deliver_past_mark` (8,034 and 7,994), and passed a run with no bug (seeds 9620 to 9622) |
| The doubt that it prints | It is no bound. On Kestrel it was at most 1.4 us, yet processes of one host were put up to 3.9 us apart, and some trips came out 16 us quicker than possible, with the old offsets too. A misordering that small could pass |
| An end behind a permitted loss (63c8bf8) | No: both rules only add reports, and both follow the documents. With `end_at_once` planted in `power-cut.yaml` (simulated, seed 9630), each found 48 such ends |
| `tests` since 87ab957 | No assertion was weakened. The test of includes lost its one exception |

## Repeated on 870dc73

Each run was played once, on a seed fixed beforehand. **Promises 1 to 4 held in all of them, by both checkers.** No run of the table broke promise 5 over its whole length,
but **the surges of two did, and so did four of nine short runs added to find out why** (finding 14). Options and shares are as for ecaa524.

| seed | sites, MTU | faults | blocks delivered | lost in a power cut | on time | within surges |
| --- | --- | --- | --- | --- | --- | --- |
| 9401 | 96, 9000 | `no-site-stops --power-cuts` | 2,061,127 | 4,120, at most 21.9 ms old | 99.998% (**98.15%**) | 100% (**69.5%**) |
| 9402 | 96, 9000 | `covered` | all 2,411,143 | | 99.94% (99.93%) | **98.7%** (**98.6%**) |
| 9403 | 84, 1500 | `covered` | all 2,217,744 | | 99.95% (**99.78%**) | 99.98% (**99.73%**) |
| 9404 | 84, 1500 | `no-site-stops --power-cuts` | 1,631,403 | 2,935, at most 20.9 ms old | 99.998% (**98.88%**) | none covered |
| 9901 | 96, 9000 | `covered` | all 2,550,918 | | 99.98% (99.96%) | 99.93% (**99.81%**) |
| 9902 | 96, 9000 | `covered` | all 2,342,413 | | 99.95% (99.92%) | **99.47%** (**99.26%**) |
| 9914 to 9917 | the four soaks, 120 s each | | 9,393,971 | 485, at most 21.6 ms old | 99.98% to 100% (**99.17%** to 99.98%) | 99.93% to 100% (**95.2%** to 100%) |
| 9950 | [Kestrel](operating.md#kestrel-on-870dc73), time stretched 300 times | | all 615,258; 45 second copies unverified | none | 100% | 100% |

The second checker also objects to these:

- Seeds 9401 and 9404, and the surges of seed 9917, do not show promise 5, since over 1% of their covered slots were rig-late.
- Refusals came after their slots (finding 5) for 147 slots of seed 9402, 279 of seed 9902 and one of seed 9916.

Finding 11 did not recur, but the spool has not changed, so a slow disk can still cause it. Seed 9403 again had 697 late slots at the start of its fade (finding 13). No server of a soak passed 259 MB.
Simulated, `ranpool search` failed none of 10,000 schedules from seed 9900000, and none of 3,000 with `--power-cuts` from seed 9950000.

**14. Finding 12 is cured for the surge that showed it, but the start of a smaller or a larger one can still make slots late for 4 to 5 ms.** All these runs had 96 sites. Late slots are counted without the rig's:

| sites that fill | run | late slots at the start, on ecaa524 | now | most blocks granted in one of its first slots, now |
| --- | --- | --- | --- | --- |
| 56 | seed 9410, simulated | 784 | 0 | |
| 56 | seed 9410, live | 886 | 0 | 626 |
| 56 | seed 9402, live | 938 | 120 | |
| 23, with a server paused | seed 9402, live | 845 | **813** | 889 |
| 84, with no fault | seed 9902, live | | **590** | 1,077 |

Live, seed 9410 had one late slot of the pool's in its six surges, but 5,334 of the rig's, and 59 slots with late refusals.
The surge of 23 sites was then played alone, in live runs of 1.5 s on seeds 9402, 9960 and 9961. The host was noisy, with 11 to 1,971 rig-late slots a run.

| a server is paused | late slots around the start | promise 5 by `ranpool check` |
| --- | --- | --- |
| never | **458**, 75, 33 | **broken, 99.85%**; kept; kept |
| 4 ms before | **432**, 130, 0 | **broken, 99.89%**; kept; **broken, 99.88%** |
| 100 ms before | 0, 64, **696** | kept; kept; **broken, 99.87%** |

The second checker objects to eight of the nine, in seven for the share within the surge. Three runs had 190 to 270 more late slots, 10 to 17 ms after the surge had ended. Seed 9961 with the pause 4 ms before
had 420 before any fault. **Simulated, none of nine such runs had a late slot**, so neither the search nor the new test can find this.

In each spell of over 400, the servers had just granted 840 to 1,080 blocks in one slot, against the usual 300, and then all ran over 250 us behind. The fix takes time off the budget only for planned blocks
beyond twice the recent mean. A surge of 23 sites plans about 1,400, so little comes off. With 84 sites, the first four slots were held to about 500 blocks and were on time. Then grants doubled, and the late slots followed.
That fits a deduction that lapses once the sites shorten their plans, and a small block that costs more live than the budget counts. Neither was isolated, and two runs granted over 700 with no late slot.
[The start of a surge](admission.md#the-start-of-a-surge) describes the fix (1c63ee1).

No test was weakened since ecaa524: `tests` only gained three. `full-carriers.yaml` went from 12 sites to 20, and `tiny-blocks.yaml` from three cores a server to two.
No test names either, and figures from before the change do not compare with later ones.

## Repeated on 1c63ee1

Each run was played once, on a seed fixed beforehand. **Promises 1 to 4 held in all of them, by both checkers. Promise 5 broke on Kestrel** (finding 15),
**and within the surges of two runs** (finding 16). Options and shares are as for ecaa524.

| seed | sites, MTU | faults | blocks delivered | lost in a power cut | on time | within surges |
| --- | --- | --- | --- | --- | --- | --- |
| 9402 | 96, 9000 | `covered` | all 2,392,463 | | 99.99% (99.97%) | 99.92% (**99.81%**) |
| 9902 | 96, 9000 | `covered` | all 2,339,130 | | 99.98% (99.95%) | **99.89%** (**99.83%**) |
| 10001 | 96, 9000 | `covered` | all 2,445,650 | | 99.95% (99.94%) | **99.82%** (**99.79%**) |
| 9404 | 84, 1500 | `no-site-stops --power-cuts` | 1,851,884 | 3,052, at most 22.4 ms old | 99.99% (**99.07%**) | 100% (**45.8%**) |
| 10014 to 10017 | the four soaks, 120 s each | | 9,395,277 | 444, at most 22.3 ms old | 99.98% to 99.998% (**99.72%** to 99.95%) | 99.902% to 100% (**99.19%** to 99.98%) |
| 10050 | [Kestrel](operating.md#kestrel-on-42-machines-with-010), time stretched 300 times | | all 610,551; 138 second copies unverified | none | **99.79%** | 100% |

The second checker also objects to the surge of seed 9404, where over half of 2,746 covered slots were rig-late, and to late refusals (finding 5) in 48 slots of seed 10001. No server of a soak passed 241 MB.
Simulated, `ranpool search` failed none of 10,000 schedules from seed 10100000, and none of 3,000 with `--power-cuts` from seed 10200000. No test changed since 870dc73.

**15. Kestrel had 595 late slots from 0.367 to 0.372 s, with no fault in force.** That is 1.5 s of wall time, 26 ms of air time after the last server had returned, and long after the surge.
Many servers had late slots at once, and logged silent partners and late samples. 330 of the slots got no grant. `ranpool check` excuses the run for its partition, and the second checker does not.

The cause was not isolated. At about that time, the command that later stops the run was started on every machine, and each server's has one core. But its start was not timed, and the earlier runs were stopped in the same way.

**16. Finding 14 is much smaller, but surges at full capacity still fall just short of 99.9%.** Late slots within surges, without the rig's, went from 1,032 to 65 in seed 9402, and its surge of 23 sites had none.
Seed 9902 went from 99.47% to 99.89%, with 136 late slots. Seed 10001 had 271. In both, the worst surge was the first (99.60% and 99.39%, with the rig's slots), and a server was killed during it, or 8 ms before it while another was paused.
These slots were not traced further, and the short runs of finding 14 were not repeated.

## The drill

Both checkers took the upper node's word for what the application had, and the simulator's for what a reboot does. The drill takes neither.
`witness` is an application on the installed library alone. It appends every block, gap, doubt and end to a ledger with its cursor, syncs that in batches on a thread
of its own, and writes nothing when it is stopped. It compares each byte with the device's payload, which it works out again from the seed; with another seed, all 294 blocks of a run differed.
The audit then reads the ledger in place of the upper node's deliveries, and the script's own log in place of the faults that `gather` infers.

| problem | what was tried | choice |
| --- | --- | --- |
| An emptied state folder takes the site's last 20 ms of records, which are the ACKs most likely to be lost | Leave them unverified, as `ranpool check` must; read the ring with the product's internal code | Move the folder aside, and afterwards start the node on it, alone, to write them out. No run has an unverified block |
| The rig's devices live in their site's state, so an old state brings back devices that resend acknowledged blocks | Counting those attempts gave hundreds of false findings a run | Leave them out only while no server grants them. Once one does, the site has resumed and every rule applies |
| A host that is restored with its history repeats its life numbers, and `gather` misdates its crash | Its lives gave 883 false `ack_on_dead_copy` | Count lives from the starts that were made. `ranpool check` is not compared on such a run |

**17. `ranpool check` reported losses that had not happened**, after a site or an upper node lost its state folder and with it the end of its history. Three cases were found and passed on:
the tail itself, a user whose leave was in the tail, and a life too short to leave its facts. On 272dcc4 its verdicts equal the audit's in all three drills that kept their histories.

**18. A site that is restored from a backup can lose blocks in silence, and have other bytes delivered in their place.** The upper node was away, the site's state and history were both 70 ms old, and
the host had not rebooted. The site found nothing wrong, and the upper node knew no better, so 450 numbers were used again: 44 acknowledged blocks were lost with no gap, though every server was alive and held them.
With all servers emptied too, 373 blocks came with the later bytes. The simulator's `state: old` always makes a site forget, so no search could find this. The drill's `site-old-unseen` is that case.

A site's join now asks the servers, and a copied state file counts as a reboot (022a748). With the file overwritten in place, all 4,005 blocks were then delivered; with the servers restarted on their spools, 107 were lost and named.
**With every spool gone too, nothing shows the state's age: 51 blocks were lost in silence, and 365 came with later bytes.** That is not mended. `docs/guarantees.md` now assumes it away.

**19. A loss is announced that did not happen.** When the sites and the upper node lost power together 11 s of wall time after the servers had, everything was delivered, but 1,024 users got a gap of unknown length and a critical log line.
It erred on the safe side, and the same fault in seed 201 below no longer does it.

**The changed tests were reviewed.** Seven were less strict than before, and were passed on. The main one: the third copy hides the spool, so its random schedules no longer showed its bound.
That and the fuzzer's excuse for a rebooted site are mended, and the search's test of threads has its disasters. These stay looser: `TwoStandbys` has blocks of 11 PRBs for 16, an owner needs three
distinct standbys for five, `StalledCoreTest` only polls, and the framing test takes a piece into any assembly.

## Repeated on 272dcc4

Each seed was fixed beforehand. **No acknowledged block was lost while a copy was left, none was lost in silence, and no byte differed. Promise 5 is not shown within surges** (findings 21 and 22).
Drills ran on 8-core virtual machines with sleeping threads, four one-core servers and three sites unless stated.

| seeds | drill | `time_scale` | episodes | blocks delivered |
| --- | --- | --- | --- | --- |
| 412, 413 | every kind, with full disks; 2 sites of 2 carriers; 413 at MTU 1500 | 1 | 32 | all 1,280,957 |
| 402 | every kind | 1 | 15 | all 467,619 |
| 405, 414, 415 | every kind, with full disks; 405 and 414 on servers of 3 cores | 10 | 48 | all 585,919 |
| 404 | the same, on 6 servers in 3 racks | 15 | 16 | all 57,759 |
| 408 | a site emptied; the office emptied | 2 | 16 | all 393,368 |
| 416 | sites restored from backups while the upper node is away; 2 sites | 10 | 10 | all 81,389 |
| 407, 417 | a surge with a server's crash; 417 with 2 sites and 3 servers | 10, 1 | 24 | all 1,076,856 |
| 406, 418 | blackouts of a site, the upper node and all servers; 418 with 2 sites | 15, 10 | 18 | 106,206; **2,672 lost**, each named, with no copy left |
| 501 to 508 | simulated soaks of 12 s, 6 servers in 3 racks | | 320 | all 826,962 with `--power-cuts`; with `--blackouts`, **2,842 lost** in that way |

The drill itself went wrong in these:

- Seeds 401, 403 and 411 have no verdict. One met a port in the host's ephemeral range, and two were too large to judge in the time and 32 GB. The first tries of 404 and 406 broke off, at such a port and at a full `/dev/shm`.
- Seeds 402 and 405 report `never_ended` for 253 and 473 users. Their backups took so long that the last restores came after the traffic had ended, when a site has nothing to forget. The counts fit that; each user was not traced.
- Seed 413 first reported one ACK before its second copy. The audit had kept the later of a server's two holds of that block, and now keeps the earlier.

**Separate machines.** Six servers on three hosts, the application on a fourth, and four sites on a fifth, with time stretched 30 times. A power loss dropped the unsynced writes of the spools and the ledger. The histories were kept elsewhere.

| seed | hosts that lost power | blocks delivered |
| --- | --- | --- |
| 201 | one, two and all three of servers; the application's; the sites'; both ends; and all five, with only the sites' memory and the ledger kept | all 198,879 |
| 202 | one of servers, in a surge; the application's, and then all five, with only their disks kept | 156,978; **381 lost**, each named, and at most 21.7 ms old |

**The application keeps up.** At true time on 29 quiet cores, with `capacity.yaml`, one upper node and a sync every 5 ms, it took 50,505 blocks a second for 30 s (9 sites, seed 301). All 1,515,148 were in its ledger and intact.
The longest batch took 13 ms, and 0.01% of PRBs were refused. With 20 sites it took 111,857 a second for 15 s (seed 302); that ledger was not audited, and 1.2% of the slots were rig-late.

**20. `gather` misplaced a rebooted site's clock, and both checkers then called promise 2 broken** 44,000 times in seed 201. The host's clock had not been touched, but its offset moved by 320 and then 650 us, with a recorded doubt of 390 to 790 us that neither checker reads.
ACKs then come before even their first copies. With each node's first offset, 6,651 remain, by under 10 us in the two that were read, which fits drift. So that run does not show two copies at the ACK. It is not mended.

**21. A live surge refuses nine in ten of the bystanders' attempts.** These runs had `capacity.yaml` at true time with 36 sites, of which 18 filled for 1.5 s, and a kill of the busiest server:

| seed | on time within the surge (with rig-late slots) | bystanders refused | admitted, Gbit/s | downlink blank | reassigned in |
| --- | --- | --- | --- | --- | --- |
| 303 | 99.95% (**99.87%**) | **94%** | 1.65 | 10% | **316 us** |
| 304 | 99.99% (**99.83%**) | **90%** | 1.98 | 13% | **321 us** |
| 305 | 100.00% (**99.06%**) | **93%** | 1.86 | 13% | 217 us |
| 1, simulated, 0.4 s | 100% | 2% | 7.21 | | 201 us |

The cores were 80% busy and 10% useful. Seed 305 broke promise 5 by `ranpool check`, with 1.3% of its slots rig-late. The cause was not isolated.

**22. Other surges missed 99.9% too.** On separate machines, seed 202 had 99.36%, in spells of 4 to 6 ms that came before the crash and mostly hit both servers of one host. At true time with sleeping threads, seeds 402, 412, 413 and 417 had
98.7%, 99.85%, 99.92% and 99.899%, without the up to 12% that were rig-late. With time stretched 10 times or more on one machine, no surge had a late slot. Refusals came after their slots (finding 5) up to 17 times a run.

## The check of the final code

A second model ran three fresh seeds on e43d693, once each, on a busy machine. Two exited 1, and neither is mended.

| run | acknowledged | delivered |
| --- | --- | --- |
| `drill.py --seed 9101` | 668,261 | all |
| `drill.py --seed 9102 --small-disks` | 670,467 | **all but 265**, each named |
| `soak.py --seed 9103 --seconds 45 --every 1.5 --power-cuts --on-time` | 960,978 | all |

**23. Recovery from the third copy takes seconds.** In 9102 three servers and the upper node rebooted with full disks. The site rebooted 2.4 s later, and its blocks were not yet recovered. They came in bursts of about 64, and one
user had no delivery for 1.89 s while its new blocks were still accepted. Each episode alone is meant to lose nothing. The guess is that recovery, which gets only the capacity that is left, starves behind new traffic; that was not isolated.
Recovery should come before the same user's new blocks.

**24. Promise 5 was not shown.** The soak was 95.15% on time. On the four carriers examined, 98% of the late slots came while two or three of the three servers were down, or just after; the rest is about 0.09%, too near the limit to pass.
Within their surges the drills were 99.80 and 99.78% on time without rig-late slots.

The drills roll histories back, so their verdicts rest on the audit and the witness's ledger, and not on `ranpool check`, which calls promises broken on both. In review, `package.outside` keeps its assertions but now always stretches time
40 times, so its crash no longer runs at true time on any machine.

## The check of 0.3.0

On 0a078dc unless stated. Each seed was played once. **With the shipped defences, no block was lost while a copy was left, none in silence, and no byte differed. Promise 5 and progress are missed in some surges.**

| what is promised | how it was checked | result |
| --- | --- | --- |
| Promises 1 to 4 through crashes, reboots, splits, power cuts and full disks | the drills, soaks and searches below | kept, but see findings 25 to 27 |
| A loss is named, heads the report, and is exit status 1 | two drilled blackouts on 30171aa; 40 simulated soaks of them | 613 and 8,892 blocks lost with every copy, each named |
| A rebooted site's new users start while its old ones wait | `drill.py --kind split --kind site-returns` | 3,840 users set aside, and all ended |
| A pool in service stops cleanly | by hand on bfc02c2's parent, in four orders | see [the verdicts](verdicts.md#a-pool-that-is-stopped) |
| Promise 5 through surges and a crash | the search of surges; eight simulated soaks of `covered` faults on 37c3aa1 | finding 28; the soaks had 99.993% or more, and 100% in each surge |
| Parsers refuse bad input | six fuzzers for 150 s each, on 4a5929e, before the new admission | nothing found, in only 3,600 to 113,000 inputs each, and 175 million envelopes |

**Not checked here:** capacity, takeover times, promise 5 at true time, sizing, growth, `run_site`, real cards, the receiver, and 20 minutes of service.

| run | `time_scale` | blocks delivered |
| --- | --- | --- |
| `drill.py --seed 9102 --small-disks`, with the kinds of 0.2.0, which lost 265; on adfd04f's parent | 1 | all 741,260 |
| The same on 0a078dc. Two tries at true time were too large to judge (finding 29) | 3 | all 293,461 |
| Drill 9403: splits, and sites that return while two servers are paused | 1 | all 305,936 |
| Drill 9401: every kind, with full disks and every history kept; the checkers agree | 10 | all 77,871 |
| Drill 9402: every kind, 6 servers in 3 racks, MTU 1500 | 10 | all 74,908 |
| Soaks 7501 on UDP and 7502 on DPDK, with `--power-cuts` | 10 | all 95,868 and 108,877 |
| Five machines with real power loss: a host of servers, the office, the sites, a split with the sites, and both ends | 30 | all 36,556 |
| Simulated soaks 8000 to 8119, a third with blackouts | | 1,969,275 |

| search | first seeds | schedules | failures |
| --- | --- | --- | --- |
| `faults` | 65, 71, 85 and 86 million | 111,000 | 3 lost blocks (finding 25); 11 late |
| `disasters` | 64, 72 and 73 million | 60,500 | 1 misjudged (finding 26); 36 others, and in all that were read a site was unserved for 40 ms |
| `surges` | 63, 66 and 82 to 84 million | 8,300 | 55 late; 2 left users stuck |

**25. Two crashes 30 ms apart can outrun repair** (seeds 71007995, 85008015, 85014387). Each had the third copy and the spool switched off, and the upper node away. 0.2.0 loses about as many on the same files, and with the third copy nothing is lost.
The likely cause is that the backlog takes longer than the search's 30 ms to copy at 1 Gbit/s. The search was not changed.

**26. A backup can bring back a block that was rightly named as lost** (seed 72018771). The gap came at 42 ms, with every copy gone, and a server was restored from an older disk at 60 ms. The checker counts that later hold, and says that a server had it. Not mended.
In simulated soak 8035 the checkers also counted 185 and 183 blocks in doubt, with the same verdicts; that was not traced.

**27. Finding 20 is half mended.** On the five machines 839 ACKs read as 1 to 15 us earlier than their second copies, in both checkers, with a doubt of 28 us. A server's clock drifted by 55 us between two lives. `gather` knows only a life's
greatest correction, and not the one in force when a site heard it. So that run does not show two copies at the ACK. The cure is for the nodes to record delays on their hosts' clocks.

**28. The new admission is late about as often as the old, and starves a little.** On the same 800 surges 0.2.0 had 3 late, aab4602 13, and 0a078dc 5. Seed 84000722, a surge alone on one-core servers, never drains, where 0.2.0 does; 84001940 is stuck too.

**29. Overloaded one-core servers that sleep fare worse than in 0.2.0.** The drill's network at true time on six idle cores, for 2 s with no fault, twice each in turn: 35% of the downlink blank against 17%, 12% fewer blocks acknowledged, and ten times the refusals, nearly all by the sites' plan limit.

**30. Every node on a tunnel interface logs that its card has no link.** The likely cause is that an interface with no hardware address has no `AF_PACKET` entry, and no reading counts as down.

**Changed tests.** These are as strict as before, or can now fail: the lying decoder, the later user's mark, the standbys' spread, the stalled core asleep, the framing, `package.outside` at true time, and the drain of all shards.
`TwoStandbys` stays at 11 PRBs, since 16 leave no crash reserve. `service.py` now bounds the spools and no longer judges their trend; that followed a failure, and no run of 20 minutes has passed since.

## The check of 0.7.0

A model that had written none of the code made this check, on 11136f96 unless stated. **No byte was wrong, no block was dropped while a copy was left, and none was lost in silence. One stall was found and mended. Promise 5 was not shown.**

### Method

Real processes ran beside outside programs, which used the installed library and wrote down every call. The checkers read those records, the faults, the logs and the metrics, and nothing of the pool's history. The scripts are not in the repository.
The host was an Emerald Rapids whose 32 cores had a load of 30 to 250 from other work. Time was stretched 20 times in most runs, so nothing here is a timing.

[The check of the ledger](record-check.md) describes the harness for `fapi::Site`. Two mixes are new. One has `DurableApplication` as the upper layers, whose nodes share storage in three seeds of four and are killed, paused, cut off and relieved of sites.
The other rotates the keys throughout, and adds a server and a site by `pool apply`, among the plain faults. The DU has a HARQ of its own, UCI, every shape of PDU, and samples that are noisy, garbled, missing or late.

| Promised in | Promise | Check |
| --- | --- | --- |
| Brief, 1 | One outcome for each attempt. A block is delivered intact, once, and only after its ACK | Each PDU against its indications, and each delivery by place, number and digest |
| Brief, 2 | An ACK needs two failure domains, and no single crash loses the block | No ACK while fewer ran. Every acknowledged block comes, unless its site's state and two domains were lost |
| Brief, 3 | Each user's data is in order | A cursor for each user, through restarts and takeovers |
| Brief, 4 | A site airs its own slot or a blank one | The site works out every symbol that it should air |
| Brief, 5 | Refusals are early, and 99.9% of admitted slots are on time | No refusal after the samples were taken. The share is judged in one planned overload, and in the simulated cases |
| Guarantees | A loss is named and pages. In doubt, late and repeated blocks have the stated causes | As in the check of the ledger |
| Guarantees | Faults cost only time | Each site has an ACK within 0.2 to 1.5 s of the last fault, by the mix, and the pool then drains |
| Library | A bad PDU or downlink block spoils only itself. Blank slots are told. `is_safe` and `release` are true to their words | Deliberate mistakes in 2% of requests, and each claim against the application's syncs |
| Library | A `Receiver` sees each record once, and two nodes' receivers agree on each number | A count and a running digest that only checkpoints carry on |
| Operations | Growth and new keys need no stop | All the checks above, and the new site is served |
| DU | One answer for each PDU, in slot order and by its deadline, even with no server | Each PDU against its answers. A late one is excused only by as long a delay of the host |
| DU | A pass has the bytes, and two holders | Digests. No pass while two of three servers were away. A clean first try must pass |
| DU | A PDSCH gets its own bits or none | Against the encoder of 0.6.0 and a scrambler of the harness's own, and the signs of the mapped grid |

The site's checker flagged each of 11 errors that were planted in a saved record. Its port to the ledger is looser than the checker of 0.6.0 only [where that is written down](record-check.md#where-the-harness-was-wrong), and where a call is gone.
As before, it counts an outcome that is told late, and does not flag it.

**Not checked:** any time at true speed, failover times, capacity, the rate of wrong passes, real cards, a revoked key, a change of carriers, and a DU's refusal before its samples leave.

### Counts

Each seed was fresh, and these are first plays.

| Client and mix | Runs | Flagged | Faults | ACKs |
| --- | --- | --- | --- | --- |
| `fapi::Site`: plain, hard, map, odd and drills, seeds 11580 to 11619 | 40 each | 3, 4, 2, 3 and 1 | 15,411 | 996,689 |
| With `DurableApplication`, through 311 changes of a site's upper node | 27 | 0 | 1,527 | 315,498 |
| With growth and 89 rotations, with H345's fix; some were second plays, after the harness was mended | 15 | 0 | 892 | 199,867 |
| A DU, of 12 kinds, with 337,041 PDSCHs compared | 36 | 2 | 361 | 557,237 |
| All seven mixes on ff78e41e, seeds 15598 to 15601 | 28 | 0 | | |
| A DU on ff78e41e | 12 | 1 | | |

In 42 of the first 200 runs, 4,720 acknowledged blocks were lost, each after its site and two domains had failed, and each with a page.
Between faults, 0.17% of admitted attempts were missed. On this host that says nothing about promise 5.

| Flag | Runs | Cause |
| --- | --- | --- |
| Acknowledged blocks never came | 8 | [H345](bugs/H345-short-credit-halts-the-patience.md). With its fix all came in all eight, though two then had the next flag |
| No ACK within 0.3 s | 3 | The MAC dropped blocks without a word, and the 200 requests take 0.5 s with one uplink slot in five. This stands |
| A loss had no page | 1 | The harness. The metric stood, and its log line came 3 ms after it was read. The checker now waits for the log's next second |
| No ACK for 40 ms | 1 | The harness. Each attempt in that time failed its CRC on time, and one UE could not start a block |
| A DU's answers were up to 0.5 ms late | 3 | Probably the host. One was late again on a second play, in which the harness's own timers were as late. Only the last run had a probe for that, which explained all but 3 us |

The DU's checker was corrected twice before these counts, after it had flagged two more runs. It looked for the host's delay only before an answer, and it did not know that a PDU can be too wide for a thin link.
After a DU's crash, its first pass took over 40 ms in some runs, and at most about 50 in those that were read.

| Fixed cases | Hold | Misses |
| --- | --- | --- |
| Simulated scenarios | 50 of 55 | `half-idle-refuses` refuses 36.8%, where 4 is asked. `downlink-surge-neighbour` blanks 7.0%, against 5. `stadium-cores-waste` has 51% of cores busy and 3.7% of bystanders refused, against 75 and 2. `start-up-messages` sends 272,054, against 228,917. `takeover-2000` has 945 blocks in flight, against 1,000 |
| Live scenarios | 2 of 3 | `surge-and-crash` was late. All three need idle cores, so neither result counts |
| Captures, sheets of cells, and hosts' faults | 4, 12 and 21, which is all | |
| Earlier testers' finds | all 20 | Five had to be ported to the new `upper::Application` |
| Planned faults on the outside record | 26 of 27, and 24 on ff78e41e | See below |
| The standard's vectors | all 54, on each of four instruction sets | |

**A site that is removed by force and runs on**, cut off from the map and its upper node, lost nothing. But 87 of its acknowledged blocks came late, 79 of them after an end that was called settled. The pool takes the operator's word that the site is dead, and the manual now says what follows.
The two further misses on ff78e41e were one missed attempt of 633 in an overload, and 1.3% refused beside an absent upper node. Both cases then held twice on each commit, at a load under 50, so the host is the likely cause.

**Twenty minutes of service** passed with `--time-scale 8 --history-mb 4`, and delivered 888,745 blocks. At true time, the starved pool failed in its first 75 s, since its spools did not empty.

**The second checker** now blames the rig as `ranpool check` has since V302. On three overloaded live runs with different deadlines and distances, both called 4,007, 365 and 1,940 slots rig-late. The old rule gave 4,007, 554 and 1,965.
That rule was written from the first checker's source, so it is no independent reading.

## A change to the rig, reviewed

The fault search's seed 703524 lost blocks across two crashes, and the link model was changed (0722579) rather than the protocol. That was
right: a link slowed for 1.8 ms stayed blocked for 70 ms, which the event does not ask for, and the search had spaced the crashes by the
event's stated end. The search's code is untouched, and it still finds `no_repair` (14 of 148 schedules). Two remarks:

- The saved schedule keeps promises 1 to 4 even with the change undone, though it then acknowledges a quarter as much. A unit test now pins it.
- When slowdowns overlap, what is queued at the end of the slowest goes at full rate, not at the other's. That is slightly lenient.

## Wrong guesses

- The first sampler scanned all of `/proc` from any core. Slots were missed every 1.03 s, its own period. It now reads only the launcher's
  children, on the launcher's core, and the on-time figures above were all taken since.
- `refused_late` first counted slots in which the site itself was behind, or a link was impaired. Those are now left out, as for lateness.
- Thirty drill episodes passed before finding 18, some of them meant for it. In those the site's history gave the backup's age away, or a busy machine had let the script kill the site
  just after its backup. The script now keeps its steps' distances, and restores the history too.
