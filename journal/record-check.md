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
