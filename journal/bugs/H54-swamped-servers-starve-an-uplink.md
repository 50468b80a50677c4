# H54: swamped one-core servers can leave a site's uplink unserved for 40 ms

**Status:** open: every site now gets grants, but a site of wide blocks may still end none in 40 ms

**Found by** the search (`--kinds disasters --seed 6301517`), in 1 of 6,000 schedules. 0.4.0 fails that seed too.

**How it showed.** Thirteen one-core servers of half the usual speed refuse 88% of their uplink. In a surge of 40 ms one site has no block acknowledged, and is served again after it (simulated).

**Cause.** A starved block went only if its host had no queue. Polling leaves these hosts the least rate, and their partners' packets alone were more than that. So the queue stood for good, and one site had no grant for over 130 slots.

**Fix.** A starved block also goes if its host has granted no uplink in the booked slots, and the shard and the port have room for it (`ShardCores::try_uplink`). That schedule left a site without uplink on 22 of 24 seeds, and now does on none of 24.

With TDD a block was also slow to count as overdue or starved, since only uplink slots refuse it: 16 refusals take 40 ms under DDDSU. Each refusal now counts for the slots between two uplink slots (`slots_waited`).
Of 1,200 drawn swamped TDD pools that did not prompt it, 123 left a site unserved for 40 ms, and now 85 do (simulated).

**What is left.** Such a host cuts a wide block into many parts, and grants a site one part in 5 to 16 slots. The site ends about two blocks in 40 ms, and sometimes none. Four other schedules do so on 1 to 4 seeds of 24, with this fix or without.
One of the 1,200 TDD pools is still decoding the parts of a surge 2 s after it, so it ends with 4 users stuck, and with 2 in 0.5.0. It has four antennas, and code blocks of 200 us.
One of the four schedules is `swamped-server-starves-downlink.yaml`, so a small change of timing can fail `search.Search.OldFailuresStayFixed`.

**Test.** `tests/search/fixed/swamped-servers-starve-a-site.yaml` and `swamped-servers-starve-a-tdd-site.yaml` for the causes. `search.Search.SwampedServersServeEverySite` is marked, and plays what is left.

**Cost.** In those TDD pools 8.7% of the downlink is blank, against 7.1%. Two of them broke promise 5, as before, and they delivered 7% more uplink. On 147 TDD schedules of `search --kinds surges`, neither lateness nor the downlink changed.

**Tried.**

- Waiting for eight slots with no grant served the worst site half as often.
- Parts of at least twice a starved block's packets left no site unserved in two schedules, on 24 seeds each. But twice as many slots were late in one of them.
- Putting a starved block first once a part of it had been decoded did nothing for the other schedules.
- The hosts are 30 to 60% busy meanwhile, so they could be granted more. But each way that was tried broke promise 5 more often, which ranks higher. On 800 drawn swamped pools, half with a crash (simulated):

| an idle host grants | pools with a site unserved | that broke promise 5 |
| --- | --- | --- |
| as now | 32 | 8 |
| any block after 4 refusals, owed or not | 22 | 10 |
| the same after 8, and a starved block's parts take 30% of W | 20 | 18 |
| the same with 45% | 18 | 24 |

**In 0.7.1.** One more cause is mended. Small blocks could keep a queue standing, so a large one waited 255 slots. After 32, the host now lets that queue drain (`server.OneHost.NorCanItIfItsSitesTellOfNothingThatWaits`).

The marked schedule is worse: it left a site unserved on 11 of 96 seeds, and on 18 since servers keep time for the downlink. Its sites get a part in about 25 slots, and its users leave after 21 ms, so many never end a block. These were tried on the same seeds:

| trial | seeds with a site unserved |
| --- | --- |
| A block that has begun stays owed until its last part | 14 |
| The same, with twice the guaranteed share of the cores | 6 |
| Four times that share, with the first or without | 8 |
| No starved block skips the cores' test, and no room is kept for it | 73 |

None mends it, so none landed, and a starved block still skips the margin for a crash. Narrowing `most_block_prbs` by the decoder's cost was not tried. The settings do not know a host's speed, so it would refuse PDUs that small servers now decode.
The TDD pool with four users stuck was not played again, since its seed was not kept.

The time kept for the downlink also passed for a queue, which keeps starved blocks out. [Without that](T1153-needless-refusals.md), 14 of the 96 seeds fail.
A trial put a begun block first, owed and starved, and charged its site for one part only. That left 8, and did not land, since its effect on promise 5 was not measured. In the two that were traced, each user left before the three or four rounds of HARQ that its block needed.

**After 0.7.1.** Nothing was built for it. With cheaper packets and [a steadier credit](../surges.md#who-is-refused), 11 of the 96 seeds fail.
