# Checking the ledger against what outside programs saw

A model that had written none of the ledger listed its promises and checked them on real processes. The scripts are not in the repository.

## Method

Each node is a process with its own network namespace, folder and clock, and the map is in etcd or a shared folder. The sites and the application are outside programs on the installed library.
They write down every plan, outcome and call as it happens. The application's record is also its storage, so a reboot takes back exactly its unsynced calls. The checker reads these records, the faults, the logs and the metrics, and nothing of the pool's history.

A seed draws the pool, the MAC, the application and the faults. Four mixes play 3 s of overlapping faults: *plain* (crashes, stops, pauses, cuts, stalled syncs, fades), *hard* (also wiped disks and power cuts), *map* (drains, removals, replacements) and *odd* (clocks, replays, a site's state put back).
*Drills* play 4 s of single faults and of the manual's procedures, and also demand prompt service. Time was stretched 20 times, on an Intel Xeon whose 32 cores had a load of 55 to 170 from other work. So nothing here is a timing.

| Promise | Check |
| --- | --- |
| Every acknowledged block comes | by place, number and digest, unless its site's state and servers of two domains were lost after the ACK |
| No loss is silent | it is in a gap or an unsettled end, and is counted as lost or has a page that still stands. After a rollback the page is enough |
| `deliver` is once, in order and acknowledged | against a cursor for each user, through the application's restarts |
| In doubt | only if the site lost its users or was removed after the block was sent, or was rolled back |
| Late | an acknowledged block only after a rollback, or if the site and two domains failed. Any other is flagged, and follows the end of its run |
| Twice | only with `may_repeat`, and that only after a rollback or a restore |
| Pages | only a second after a run went without a seal while two domains failed. "Lost" counts no more than are. `pool accept` clears them. Drills allow none, unless all nodes are stopped at once or a site crashes just before the whole office |
| The rest | outcomes, two domains at each ACK, every aired symbol, blank slots, `is_safe`, exits and progress, as they were checked for 0.6.0 |

Twelve changes to saved records, such as a dropped, repeated, swapped or late block and an added or removed page, were each flagged.
The checker knows faults and not holders, so its leave for a loss or a page is wider than the truth where faults overlap.

## Runs

Flagged runs, as the checker judged them at the time. Seeds are fresh but where a row says so.

| Commit | Plain | Hard | Map | Odd | Drills | Causes |
| --- | --- | --- | --- | --- | --- | --- |
| 7e10953, stretched only 10 times | 3 of 14 | 10 of 14 | 1 of 14 | 3 of 14 | 8 of 14 | the host, and three mistakes of the harness |
| 90e47a4 | 0 of 8 | 0 of 8 | 0 of 8 | 0 of 8 | 1 of 8 | H105 |
| d20dd1d | 0 of 16 | 0 of 16 | 0 of 16 | 0 of 16 | 1 of 16 | harness |
| 73f49ec with H105's fix; 2 replays | 0 of 12 | 0 of 12 | 0 of 12 | 0 of 12 | 1 of 22 | harness |
| ddbe695 | 3 of 40 | 1 of 40 | 2 of 40 | 1 of 40 | 0 of 40 | W71 twice, H106 three times, harness twice |
| 9990deb | 0 of 40 | 1 of 40 | 1 of 40 | 1 of 40 | 0 of 40 | harness twice, a wait for dropped blocks |
| 9b5a9ac; 14 on earlier seeds | 1 of 12 | 0 of 14 | 0 of 11 | 0 of 10 | 1 of 11 | that wait and a slow drain, both on earlier seeds |

The 200 runs of 9990deb had 15,397 faults and 2,036,372 ACKs. 5,453 acknowledged blocks were lost in 40 runs, 35 of them hard, each after its site and two domains had failed, and each with a page. 1,273 came late.
112 of the 160 runs with overlapping faults paged, and 72 of those had lost nothing. No drill paged.

## What was found

Four bugs, none of which lost an acknowledged block: [H105](bugs/H105-one-gap-a-sync.md), [H106](bugs/H106-cut-plans-halt-the-patience.md), [W70](bugs/W70-stop-of-all-nodes-pages.md) and [W71](bugs/W71-downlink-for-an-unannounced-user.md).
The checker had allowed W70's page, which was found by reading its counts.

Two flags stand:

- **A wait for dropped blocks.** A MAC that drops blocks without a word filled a `kept_mb` of 1. They are given up after 200 requests, as the manual says, which with one uplink slot in three is 0.3 s. The check wants an ACK within 0.3 s of the last fault.
- **A slow drain.** Where 85% of attempts fail and blocks are resent up to 60 times, a draining server goes on decoding. Of 7 drains, 2 had not ended after 0.8 s; 8 under 0.6.0 took up to 0.57 s. The likely cause is that a site moves only while its standby has all soft state. It is not mended.

The first row ran at a load of up to 260, when a fifth to nearly all of the attempts in calm spells missed. Two of its runs lost blocks, as their faults allowed, and had no page 1.1 to 1.4 s after the upper node's start.
That node counts its second in slots in which it has run. One had run in only 1,534. For the other this is likely and not proven. Both seeds held when played again.

## Where the harness was wrong

- It took the log line that follows `pool accept` for a page that had gone, and expected two lines of one page in a fixed order.
- It dated a user from its first block, so it missed a rollback to a user that had sent none.
- It gave a retired server less time to exit than that waits when it has nobody to hand over to.
- It called 40 ms without an ACK an outage when the MAC had offered nothing that could pass. Now an attempt must have been refused, missed or barred. This is looser than before.
- It took a block for wrongly given up that its MAC had passed over for 200 requests while full memory refused a later one. The manual says so. This is looser too.
- It allowed no page for three cases that the ledger has: a site that crashes just before the whole office, one that stops with an ACK behind an open block, and a server that [heard nobody](bugs/L106-returned-server-is-a-witness.md).

Each start of an upper node begins its second anew. In one run a loss was named at once by unsettled ends, but paged only 3 s later, when the node first lasted that long.

## The check of 0.8.0

A model that had written none of this release played it with the harness of 0.7.1, which has 16 mixes. The checker was not changed. The harness only followed the interfaces: each host keeps its own disk and uses one etcd, an operator gives `pool init`, and the MAC answers `will_resend`.
Time was stretched 5 to 15 times, on 12 of 32 CPUs whose load was 100 to 190 from other work. So nothing here is a timing.

### What is newly promised

| Promise | What this record says of it |
| --- | --- |
| Nothing new serves until the store has it and the operator has given `pool init` | Each new pool was given it, and no upgraded pool needed it. One site that missed it waited, and its upper node said why. No run lost its store |
| A ledger forgets no block | No block came twice in any run, even with a flag. No ledger was near the old bound |
| A site gives up no block that its MAC claims, and one that it gives up after a crash is not in doubt | Checked for every gap and every block in doubt |
| With `pool.ack_after: disk`, a blackout loses nothing | 5 runs, whose 12 lost blocks had all been on disks that were wiped. A reboot here keeps a spool's unsynced bytes, so the sync is not checked |
| A drain is done only when each running site has confirmed it | Only by its effects: no loss, and service at the end |
| What 0.7.1 stored opens whole | 9 upgrades, with each of six endings. Two paged afterwards: in one the ending had rebooted all sites and servers, and in the other 0.7.1 had paged already |
| No needless page after a cut, a faded phone or an `accept` | Not checked. The checker demands a page for a loss, and forbids none |
| A backup is found before its application resumes; a replaced upper node beside a minority gets no ACKs; `--powered-off`; the ticket for a site's own word; keys; a radio that refuses late slots; SINR; sizes | Not played |

### Runs

All seeds were fresh.

| Commit | What | Runs | Flagged | Faults | Acknowledged blocks |
| --- | --- | --- | --- | --- | --- |
| cf83bca8 | Three seeds of each mix, from 380100 | 48 | 2 | 4,576 | 425,428 |
| cf83bca8 | Upgrades from 0.7.1, one for each ending | 6 | 1 | 1,186 | 159,697 |
| cf83bca8 | A shared folder, long faults, and upgrades with drained nodes | 11 | 0 | 929 | 295,609 |
| cf83bca8 | `ack_after: disk`, and users that leave around their site's crashes | 6 | 0 | 373 | 91,498 |
| d9d33d96 | One seed of each mix, from 380500 | 16 | 0 | 1,371 | 210,261 |
| d9d33d96 | The usual settings, clock steps with reboots, `disk`, and an upgrade | 10 | 0 | 1,026 | 177,925 |

That makes 97 runs, 9,461 faults and 1,360,418 acknowledged blocks. None was repeated, reordered or corrupted. In 7 runs, 346 were lost, each after its site's host and two failure domains had failed, and each of those runs paged.
Nine runs had under 1,000 ACKs, and say little about loss. In the two that were read, the seed had drawn a channel in which few blocks can pass.
The checker was given 19 planted errors in each of two records, and found 18 and 17. Each error was found in at least one of them.

### The three flags

- **`odd`, 380131: a site was never served again.** That was [H3800](bugs/H3800-site-stays-60-ms-ahead.md), which d9d33d96 mends. 0.7.1 has the same code, but held in one play of that seed, since a seed does not fix the timing.
- **`grow`, 380119: a new site waited for `pool init`.** That command reads the configuration once. If an upper node is added and takes a site while it waits, it exits with 2, and says that the site "is with an upper node that this pool does not have". The harness did not give it again. The run did not keep the command's output, so this is inferred from the logs, and a separate play showed that exit. The harness now repeats the command after that message, as an operator would. The message is misleading, and is not mended.
- **Upgrade, 380200: one block in doubt, behind a gap, at a site that had kept its users.** It came under 0.7.1, before the upgrade. The site crashed with four attempts on the air, and its next run released that user. None of the four had an ACK. The manual allows a block in doubt if its site is lost before it can report the outcome, and the checker does not. By reading, 0.8.0 does the same when the next run lacks the last word. Two runs that aimed at it, with 152 faults, did not show it. The flag stands.

The check was played once more after the last change to the programs, on ff338dca, with one fresh seed of each mix from 391000 on. All 16 held, with 1,399 faults. In two of them 92 blocks were lost with all three of their copies, which the promises allow.

## After the data path was changed

A model that had written none of the changes played 20 runs on be9a82f9, in stretched time on a loaded host. They were one fresh seed of each mix from 738214 on, and four more from 738301. All 20 held, with 1,527 faults and 232,066 acknowledged blocks, of which none was repeated.
In two runs 312 were lost with all three of their copies, and with a page, which the promises allow. The check judges neither deadlines nor pages, nor promise 5. One run had only 23 ACKs, and shows little.

**One page looks needless, and was not traced.** In `calm`, 738225, no storage was restored and nothing was lost. With shared storage, an upper node was put back in and was then silent, and the other took both sites from it. That one at once said that both ledgers had gone back, since each lacked a block that a server had freed.
The ledger's code had not changed since the check above. If it is needless it is a wrong answer, so it is the first thing to trace.

2,000 fresh schedules of `faults`, `disasters`, `stale` and `ledger`, from 9910000, passed on the same programs.
