# Cores, links, fibres and kinds of carrier under load

## The problem

A model that tried everyday changes on a running pool found that larger servers, a faster link and one site 2 km further out each took a stop of every carrier. So did a carrier with more antennas, or another spacing or TDD pattern, than the pool had at its start. All servers had to be alike.

None of these values gives a message or a stored block its meaning. They were pool-wide for two reasons: the fingerprint had their present values, and each part copied what it derived from them when it was made.

## Options

| option | why not, or why |
| --- | --- |
| Take the rates out of the fingerprint | Two folders that differ by a slip would overbook the link, and nobody would be told |
| Give each site a timing of its own | The dealers' rounds, the samples' windows and the cores' ledgers are each one for all sites. It would also change every mixed network's figures. Not built |
| Time every pool for the longest fibre that its deadline allows | Each microsecond of fibre costs two of the time to decode, in every pool. Not built |
| Keep the founding values in the fingerprint, and have each part follow its version | Built. It is how the counts of nodes [already change](growth.md) |

## What follows a version

The stored configuration has the five keys of cores and rates only where they differ from the folder's. So a document of 0.7.1 reads as it did. The list of refusals for fibres, antennas and patterns is deleted. What is left is the check that a new pool gets, so a fibre that is too long for the deadline is refused with that cause.

A node works its timing out again with each version, and moves its timers. The samples' windows and the cores' rhythm follow too, and each slot of the rhythm keeps what it has learnt. The link's governor starts afresh only if the stated rate has changed.

While versions differ, each server grants its sites' shares of the rate that it knows. The sum is at most the larger rate. So a faster link is applied after the work, and a slower one before it.

Reading found three traps:

- A site threw a grant away if its window was longer than its own timing allowed. A server that had yet to hear of a longer fibre sends just such windows.
- Round trips were counted as if from the furthest site. A change of that site would have shifted them all, which looks like a queue. They now count from the founding one.
- The samples' windows went by the founding carriers. A new FDD cell in a TDD pool would have sent into another slot's stretched window.

Some things wait for a node's next start: a server's threads, the pace of its repeats, the limits by which it judges its disk, and the size of a site's third copies. The count of shards never changes, and neither does the time that sites have to equalise. Sites and servers that disagreed on that would be up to 450 us apart.

## Servers of different sizes

All figures here are simulated, with the modelled decoder.

Owners, standbys and first spares are placed by cores. This is the share of PRBs refused, for 96 busy carriers:

| cores | placed evenly | placed by cores |
| --- | --- | --- |
| 8, 8, 4, 4 | 24% | 0% |
| 8, 8, 8, 4, and one of 8 crashes | 17% | 5.3% |

Four servers of 6 refuse 5.0% through a crash. But 16, 4, 4, 4 refuse 40% when the large one crashes, against 42% for four of 4: one large server alone buys little.

An owner left a partner at most half of its own time, which is all of a small partner's and more. It now weighs that by the ratio of their cores. Servers of 8, 8, 2 and 2 cores met a surge and a crash:

| | seeds that broke promise 5 | Gbit/s acknowledged, seeds 1 to 5 |
| --- | --- | --- |
| no guard | 1 of 5 | 6.0 to 6.3 |
| the standby takes grants back | 0 of 5 | 4.9 to 5.5 |
| the owner's weight, which is kept | 0 of 32 | 4.3 to 5.1 |
| both | 0 of 5 | 3.7 to 4.9 |

A server keeps its threads until it restarts, while the others already count on its new size. The wrong guess was that its taking grants back would cover that. Two of four servers had gone from 2 cores to 8, and one crashed in a surge:

| | seeds that broke promise 5 |
| --- | --- |
| no guard | 3 of 32 |
| the standby takes grants back | 1 of 8, and it refused a quarter more |
| the standby tells its owners of its cores, which is kept | 0 of 32, with no attempt missed |

That message exists only while a server awaits its restart. The lost design is `paths/small-standby-takes-grants-back.patch`.

## Played

`tests/faults/test_equipment.py` plays each change on real processes, with every cell of the untouched site sending both ways in every slot. Its second form kills a server in each step, while another has yet to hear of the change. No acknowledged block was lost in any run. These are the gaps in that site's own record, on four CPUs of a machine with a load of about 70:

| step | stretched 300 times | 150 times | 300 times, with crashes | 150 times, with crashes |
| --- | --- | --- | --- | --- |
| nothing | 0 of 811 | 2 of 829 | 0 of 750 | 0 of 758 |
| larger and unequal servers | 0 of 1,129 | 8 of 1,250 | 2 of 1,701 | 0 of 1,798 |
| faster links | 0 of 384 | 2 of 406 | 0 of 891 | 2 of 1,020 |
| slower links and ports | 0 of 400 | 0 of 388 | 0 of 953 | 4 of 954 |
| longer fibres, and a new far site | 0 of 584 | 0 of 656 | 12 of 1,096 | 8 of 1,156 |
| new kinds of carrier | 0 of 1,484 | 0 of 1,485 | past the harness's 270 s | 2 of 2,124 |

In the second and third columns the site logged no missed or refused attempt and no blank slot, but it did log stalls of its own. The gaps were not traced further. Stretched 30 times, up to 5% were gaps, and up to 3% in the step that does nothing. These runs came before the message above.

On the tests' virtual clock no cell misses a slot, in 16 orders of reading. The cases `sim-growth-*` play a faster link, a far site and larger servers with link rates and core time, and miss no attempt. Four scenarios that change none of this report as before, but for the bytes of two messages that grew for another reason.

## Not done

- The live links had no rate and no delay, so those runs show the protocol and not the physics. Nothing was played at true time, under DPDK or with a DU.
- The simulator's link has the scenario's rate throughout, so it plays no slower one. The search draws no unequal servers and no change of rates.
- An upper node bounds a server's downlink by the applied cores, also before that server has them. Four seeds of a surge both ways broke no promise.
- A server that restarts between the `apply` and the `add` of a new site is not ready until that site is admitted. It names the site, and serves the others.
