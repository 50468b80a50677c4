# W8506: five of the planner's figures leave a term out

**Status:** mended

**Found by** a model that checked the figures of `size` and of the report against arithmetic.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Boxes read 15,000 against the pool's 16,800, and cost 30,000 | The count of boxes left out the core for the site's own work | It counts that core | `sizing.Prices.GiveABoxACoreForItsSite` |
| `--quick` approved a pool that refuses every block, with `ack_after: disk` | Dry runs have no disk, and a sample in which all was refused made decoding seem free | If the sample is refused for a cause that dry runs lack, there is no estimate, and the command exits with 1 and names the cause. `assumed` names the disks | `sizing.Estimate.IsNoneIfItsSampleIsRefusedForTheDisks` |
| An FDD site at 50% read 159% | The page divided each site's load by the whole network's share of uplink slots | Each site has its own `slot_share` | `inventory.Report.GivesEachSiteItsOwnShareOfUplinkSlots` |
| The same surge read 8.8, 4.6 or 5.5 times the usual demand, by the pool's policy | The sum counted each refused first try again, and left out what waited in the devices | The demand is the scenario's mean, which no pool changes. It reads 5.1 | `check.Surge.IsMeasuredOverItsOwnWindow` |
| Beside a size that held, the answer said to split a site | It explained a failed pool of one-core servers, and did not say so | Limits of servers that are smaller than the answer's are left out, and the sentence names the size | `faults.size_that_holds_blames_no_site_for_smaller_servers` |

The test of the estimate needs the new interface, and so was not run on the old code. The others fail without their fixes.

**A changed test.** That of the surge asserted the ratio of the attempts in a written history, which was the bug. It now asserts the scenario's ratio beside that same history.

**Not chosen** for the surge: counting each block only at its first offer, which hides what waits in the devices, and drawing the arrivals again, which costs a second pass over every carrier.

**Cost.** None was measured. The estimate's sample is now checked as well as played.
