# Auditing the proof by views

A model that wrote none of the code tested b937b21, and another [repeated the search](#the-search-again) on 3628996. The diagnoses are model-labelled.

## What is promised

| Promise | At b937b21 | At 3628996 |
| --- | --- | --- |
| The faults of a stale map lose nothing on separate machines, and spares or removed servers cause no gap | held | not run again |
| `check` passes such a run although the clocks drift | held | not run again |
| Promises 1, 3 and 4: one outcome, order, and no stale slot | held, but for blocks that wait for drained servers | held, but for one schedule that has the third copy switched off |
| Nothing is lost in silence | held, with the same exception | held, with the same exception |
| Nothing is lost while a copy is left | broken, by a copy of the map that lags | held, given [the operator's part](../docs/guarantees.md#what-is-assumed) in adding a server |
| A gap is named only if two failure domains were harmed | broken, by adding servers | broken in one schedule, by adding servers just after the upper node restarts |
| No node crashes, and no false proof is reported | broken | held |
| A wrong clock costs only time, and 150 ms at most once the clocks agree | broken, by reboots with wrong clocks | held |
| Every site is served in the last surge, and every orphan ends | broken | broken in 8 schedules |

## Separate machines

Seven separate virtual machines of one core: `witness` as the upper node, four servers, a site of four carriers at 10% load, and etcd with the map. Each had its own copy of the folder, and time was stretched 30 times.
The clocks began 45 ms behind to 40 ms ahead, and drifted by -350 to 400 ppm. The six cases of `tests/cases/stale-map.sh` were played with real partitions, and with power losses that dropped unsynced spools and ledgers.
Histories were kept elsewhere. `gather` was told of the partitions between nodes. `testimony.py` judged by the site's records, salvaged ones included, and the application's ledger.

| Case | Acknowledged, and all delivered | The same at 839653f | Promise 5 |
| --- | --- | --- | --- |
| `site-paused` | 6,153 | 6,268 | 100% |
| `site-cut` | 6,328 | 6,820 | 100% |
| `stale-readded` | 16,251 | 16,220 | 99.5%, excused by the partition |
| `stale-replaced` | 15,851 | 15,828 | 68%, excused by the partition |
| `spares` | 23,172 | 23,185 | 99.99% |
| `removed` | 23,540 | 23,459 | 100% |

Every node, `check` and `testimony.py` exited with 0. `testimony.py` first called a removed site's orphans causeless, as it lacked the `--removed` of `audit.py`. It has that now.

As a control, 0.3.0 played three cases with its own upper node. It lost 9,649 blocks in `site-paused` and 5,626 in `stale-readded`, and exited with 0. In `spares` it gave 256 users a false gap.

## The search

`ranpool search --kinds K` played 60,000 `stale` schedules from seed 700000000, 30,000 `disasters` from 700060000 and 10,008 `faults` from 700090000, which delivered 97 million blocks.
Of these 293, 26 and none failed. One more, 700088344, was stopped after about 3 minutes and has no verdict. Played alone, it loses only blocks of which every copy is gone, and names them.

| Schedules | Symptom | Seed | Cause | At fault |
| --- | --- | --- | --- | --- |
| 1 | The upper node crashes | 700020343 | `Census::ask` reads a stream that `Reorder` no longer has. 0.3.0 passes | product |
| 29 | Named as lost, though running servers hold it | 700002027 | Two servers are removed and added again beyond a split, and the map lags. A read of the old map counts as fresh. With `cut_map` in place of `lag_map`, all 29 hold | product. Only `views.md` has this limit |
| 7 | The same | 700051603, 700085353 | A holder that was removed with `--force`, or in one case an old spool, returns with the block | verdict |
| 9 | Orphans never end. In one, 7 acknowledged blocks stay undelivered | 700026648 | Two drained servers still run, but answer no census. All 9 hold once they are removed | product |
| 219 | A false gap | 700000609 | All but 700059945 add a server. One that joins counts as harmed, even if the site was dead by then | product |
| 16 | The alarm of a false proof | 700025614 | In the four that were read, a server restores a block whose ACK the site never got. Nothing is lost. 0.3.0 exits with 0 on the three that were tried | product |
| 12 | A site is unserved after reboots with wrong clocks | 700032579, 700023461 | These two get no grant 2 s and 0.6 s after the clocks agree; 0.3.0 serves them. The other ten are served 0.5 s later | product |
| 26 | A site starves in the last surge | 700009300 | Admission. Of the 24 without uplink, 10 starve with no fault at all, and 16 on 0.3.0 | product, not new |

The saved files of all but the last two rows, and 700032579, were played again on 65d03bf. The 9 of drained servers hold there. The crash, 10 of the 36 named losses, 214 false gaps, 6 false alarms and 700032579 remain.

0.3.0 cannot play changes of the map. Not run: `surges`, steps of a live host's clock, replays on separate machines, and a file as the map's store on separate machines.

## The search again

On 3628996, the search's draw and verdict played 60,000 `stale` schedules from seed 930000000, 30,000 `disasters` from 930060000 and 10,000 `faults` from 930090000, each in a process of its own and without shrinking.
All finished, and they delivered 101 million blocks. Of these 2, 6 and 2 failed. `ranpool search --kinds K --seed S --schedules 1` repeats one.

| Schedules | Symptom | Seed | Cause, model-labelled | At fault |
| --- | --- | --- | --- | --- |
| 1 | 71 acknowledged blocks are neither delivered nor named | 930097185 | The draw switches the third copy off, and two holders crash 30.3 ms apart. Repair has 8 blocks to go, and the rest wait behind them. Each shard has only its share of the repair rate. It holds with the third copy, with one shard, and on 0.3.0 | product, or the verdict's 30 ms, which no document promises |
| 1 | A false gap | 930015101 | The upper node restarts, two removed servers are added, and a site returns from a reboot. Those two answer the census first. `Census::on_holding` weighs them as harmed before the others' answers have raised `fenced_`. Nothing is lost | product. Since mended, without a new independent search |
| 1 | 192 orphans never end | 930092858 | The upper node dies before any block is sent, in a pool whose cores stall, and a server then dies for good. The next upper node sets the users aside and waits for that server. New users are served, and the orphans end once it returns or is removed. 0.3.0 passes | product, within the documented wait for silent servers |
| 3 | A site has no uplink in the last surge | 930076089, 930060699, 930070191 | Admission refuses it. In the first, 160 idle cores at half speed refuse one block of 106 PRBs 146 times; 0.3.0 starves too. The others lack cores or link | product |
| 4 | A site has no downlink in the last surge | 930081699, 930045798, 930070486, 930087953 | Admission sheds all of its slots, on overloaded servers of one or two cores | product |

The last seven pass if the surge lasts 100 ms longer, and each also fails with no clock fault. Two fail with no fault at all.
Of the first search's 320 saved schedules, 318 now pass, and 700061813 and 700070502 starve in the last surge.

The verdict and the draw have [changed](views.md#what-the-search-changed) since the first search: added servers can count as harmed, a spool that returns after `remove --force` is no copy, and the operator keeps its part.
So the fall in failures is not the product's alone. Not run: `surges`, and separate machines.
