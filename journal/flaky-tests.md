# Tests that depended on their host

**Problem.** CI plays over 700 fault tests on the real clock, and one failure refuses a submission. Two of the last five were refused for a test, and four more tests had failed under load with no cause known.

**Method.** The tests were played on 32 CPUs at a load average of 90 to 140, and under the new `scripts/stall.py`, which stops one or all of a test's processes about every 2 s. In 28 plays, stalls of 0.7 and 1.2 s reproduced two of the four. The fourth is an outside script about a deaf site, which has [held since](bugs/H560-a-site-holds-up-a-drain.md). A test of a drain that was played in its place failed too.

| test | cause | fix |
| --- | --- | --- |
| `servers_restart_in_turn_with_many_blocks_of_an_absent_site` | A stall of all processes gave the servers new lives, and so a page. That was [W2501](bugs/W2501-cut-off-servers-pass-for-restarted.md), in the product. Once, its 2,000 ACKs did not come in time on starved CPUs | That bug's, and a stretch of 20 |
| `draining_upper_keeps_a_site_that_its_heir_cannot_reach` | A stall handed the site over, which by its symptom was [H2902](bugs/H2902-stall-in-a-waiting-drain.md), in the product | That bug's |
| `site_whose_host_is_behind_leaves_a_wrong_raw_clock` | It compares two sites' ACKs, and at a stretch of 10 a wait of 2 ms for a CPU costs one of them slots. It failed 2 of 12 plays under load alone | A stretch of 30 |
| `crashes_in_turn_leave_no_doubt_with_shared_storage` | Not found. It passed 12 plays under load and 7 with stalls | None |
| Ten more that compare rates or count refusals | As the third. Three of them failed once under load | `@stretched`, with the same limits in air time. Eleven stretched tests then passed 33 plays of 33 at a load of 90 |
| Two tests of keys | A node that starts answers before it has all of its metrics | A missing metric counts as not there yet |
| `both_holders_are_replaced_and_return...` | It branched on which server had exited after a sleep | It waits until the store has both replacements, and until both old servers stop |
| `pool_is_stopped_twice` | It met [W2604](bugs/W2604-faded-phone-pages-after-a-stop.md) by chance | That bug's |

## The sleeps

`pool.allow(t)` is called in 147 places, and later steps often rely on what has happened meanwhile. To give each a condition was the first plan, but most wait for something not to happen, such as a page. So `allow` now leaves out the time for which a node's thread was ready and had no CPU, by the kernel's `schedstat`, and the time for which the whole host stood still. On a quiet host it is the same as before. It is capped at five times its length.

## One store

229 of the tests' 441 pools gave each host a store of its own, which the manual forbids and servers now refuse. They have etcd now. 20 or so tests failed at once, since they had relied on a store that was stale, or that went with a disk. Those now cut, empty or restore etcd. A second model found [four more](replaced-tests.md#the-changes-since-071) that still passed and had lost their subject.

## The live tests

| test | before | now |
| --- | --- | --- |
| `docs.operations` | stretched 20 times | meant to be 100, by a mark that never reached the page. It now has the [steady clock](steady-clock.md) |
| `package.outside` | 40 | 200 |
| `launch.RunTest.DamagedAndMisrouted...` | 200 | 800 |
| `RuntimeTest.AServersLongTurnDoesNotLookLikeSilence` | 100 us of a turn of 5 ms | 50 ms of 2.5 s |
| `PoolCommand.RestartsEveryServerThroughEtcd...` | froze the store once one site used the last server, and failed 3 of 58 plays | waits until that server is ready, as the manual says, and failed none of 73 |
| `OwnShapes.*` under ThreadSanitizer | 100, and failed twice on a busy host, since its radio modulates on the site's thread | 400 |
| Pools that are started by hand, with traffic that ends | 3 s to start | set up anew with more notice until all nodes are up |
| `namespaces.*` | stopped at a set time | that time leaves out the host's stalls |

These were not played under `stall.py`, so the stall that each now bears is by arithmetic: four or five times the old one.

## A site that had not joined

`UpgradeOfCursors` failed once in CI, since a site exited with 1. The test stopped all nodes as soon as the history had every block. By the times in its log, that site stopped at once, which only one that is still joining does. Such a site cannot know its third copies to be synced, so the status was right.
The test now waits until both sites have joined and have no unsafe user. The failure was not reproduced, in 60 plays on two busy CPUs or in 6 with that site paused, so the cause is known only by reading.

## Marks that need a bug to show

A marked simulation fails when its seed stops showing the bug, and today's changes of timing did that to two. The open schedules of T2 now search 24 seeds.

**A wrong guess.** That such failures are all the tests' fault. Two were bugs of the product, which a stall of the host had played for us.
