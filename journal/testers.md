# The testers of 0.7.1

Each tester was a model that had written none of the code. It had the brief, the promises and the known bugs, and showed each find on the real programs, mostly in stretched time. The finds are in [bugs](bugs).

| Commit | Part | What it ran | New bugs |
| --- | --- | --- | --- |
| a035330f and 0d0f5faa | Five testers: the clients' record twice, the operator's tools, the DU and OCUDU, and wrong answers | Among other things, 117 runs of the record check | 38 |
| 68cbbff3 | The clients' record | 125 random runs in 19 mixes, of which 111 were clean | 2 hidden losses, 3 wrong answers and 1 outage |
| 68cbbff3 | The operator's tools | 74 random sequences of the manual's procedures, of which 62 held | 2 losses, 2 holes, 1 wrong answer, 2 hangs and 1 untrue step |
| 68cbbff3 | Clients and the planner's tools | 20 random networks, about 75 changes of keys, and 137 odd files. Of 456 hours, 450 held | 1 wrong block and 3 wrong verdicts |
| bb7359a2 | The fixes of stores, keys and clocks | Directed plays, and two upgrades | 2 losses, 1 wrong answer and 2 outages. Fixes had caused both outages |
| 66b92223 | The fixes of the ledger, and the clients' record | 92 random runs in 28 mixes, of which 85 were clean | 1 hidden loss, 1 outage and 1 late downlink |
| 293dc20d | The clients' record | 86 seeded runs with about 720,000 ACKs, and about 35 directed plays | 2 losses, 1 wrong answer and 1 outage |
| 293dc20d | The operator's tools | 178 random sequences, of which 149 held. 22 were upgrades | 2 hangs, 1 false refusal, 1 false page and 2 untrue steps |
| 293dc20d | Clients and the planner's tools | 30 live runs, about 1.4 million decodings and 90 odd files | 1 loss, 1 wrong block, 2 wrong answers, 2 hangs and 1 untrue refusal |
| 61ef0cfb | The fixes of the core | 15 sequences, 10 load runs and 17 directed plays | 1 wrong answer, 1 outage and 2 false pages, all caused by fixes |
| 61ef0cfb | The fixes of DUs, keys and the receiver | Directed plays, upgrades, and 240,000 decodings | 1 wrong answer and 1 hole, both of one fix |
| 66288b8d | The clients' record | 60 runs in 24 mixes with 294,811 ACKs, of which 53 were clean | 1 untrue exit status. The other seven runs are below |
| c8eddc58 | The clients' record | 19 runs. Four had a stricter checker, which found the site and both holders destroyed, and a page, for each of 106 lost blocks | 1 outage |
| c8eddc58 | The operator's tools | 6 sequences with upgrades, 11 directed plays and 9 files | 2 wrong answers, 1 bad input and 1 wait |
| c8eddc58 | Clients | It only read the code | None |
| dcb76a93 | The clients' record | 197 runs with 1.42 million ACKs, which were five seeds or more of each of 36 mixes. 169 were clean. The CPUs were swamped, so 38 had under 1,000 ACKs, and lateness was not judged | 2 wrong answers, 1 false page and 1 outage |
| dcb76a93 | The operator's tools, and the fixes of stops and inputs | 26 random sequences, of which 24 held. 18 were upgrades. About 200 starts and stops with failed opens or slow syncs, and 45 directed plays | 1 loss, 1 hole, 1 wrong answer, 1 hang, 1 false page and 1 untrue step |
| dcb76a93 | Clients | 12 random runs of a `Receiver`, 19 configurations of a DU, 16,000 spoilt PDUs and 1.2 million decodings. It did not run OCUDU | 1 loss, 4 wrong answers, 1 hang and 1 untrue sentence |
| 5d413c9c | The fixes of clients, keys and inputs | Earlier scripts, 114 starts with few descriptors, logs of 0.7.0, rotations and file copies | 1 wrong block, 1 wrong answer, 1 hole and 1 false log line that were left over, and 1 outage that a fix caused |
| 5d413c9c and d391dd3c | The fixes of the core | 12 random runs, about 80 stops, 24 drains and 15 directed plays | 2 outages, and 1 wrong message that a fix caused |
| 2584dfb5 | The last fixes | Directed plays | 1 wrong answer, 1 hole and 1 refused start that were left over, and 1 outage that a fix caused |

## Searches

On 06b48cf7, none of 30,000 fresh `ledger` schedules failed. One of 600 surges did (T2), and two of 2,800 schedules of the other kinds. Those are H1709, and seed 173500463, which leaves a site of one-core servers without uplink and resembles H54.

On dcb76a93, 2 of 70,000 fresh `ledger` schedules failed, from seed 500000000. Each handed over a block after a settled end. Seed 500023154 led to the hidden loss [L2410](bugs/L2410-backup-lacks-a-server.md), and 500025228 is a way to W415. Of 3,500 surges from seed 510000000, two with a crash broke promise 5.

## The scripts that showed 0.7.0's bugs

On 2584dfb5, 88 of the 91 scripts held, and none showed its bug. Their controls were not played, but for one. Three could not run:

- One needs a build of 0.6.0, and held on later programs once it was given one.
- One needs MooseFS, which was not installed.
- One forges a clock's answer in 0.7.0's form. The server rejects that, in the control too. `faults.one_sites_answer_moves_nobodys_time` plays that case.

## The record check on dcb76a93

It saw no corrupted, repeated or misordered block, and no wrong slot. Its checker excused 4,533 blocks whose three copies had all been destroyed, and 16,050 that a restore had rolled back, and it required a page for the site of each. It found all 19 errors that were planted in one record. In two other records it missed a planted loss, which other checks flagged in the one that was examined.

| Runs that failed | Cause |
| --- | --- |
| 5 | W2500, W2501 and W1621 |
| 6 | They match W1621 or W1310 |
| 7 | The tester's harness, or a documented exit with 3 |
| 4 | A few blocks were still held, probably ones that the MAC had dropped. Every acknowledged block was delivered |
| 3 | Acknowledged blocks waited behind an open one (H1200) |
| 1 | A loss with a page, when every copy was destroyed ([L2503](bugs/L2503-orphans-lost-with-every-disk.md)) |
| 2 | H2502, and a second cause of W2500 |

## The record check on 74c89c3c

This followed the last change to the programs. It played eight earlier seeds, which held, and one fresh seed of each of 36 mixes on a busy machine, of which 32 held. Three of those had under 200 ACKs. Lateness was not judged.

| Runs that failed | What showed | Cause |
| --- | --- | --- |
| `adopt` 97003, `adopthard` 97004 | Too many blocks were counted as lost | They look like W2500, and were not traced |
| `onemove` 97026 | A page with no loss | W2501, by its logs |
| `acceptmove` 97002 | 250 acknowledged blocks were lost, with a page | Every copy was destroyed. The spool was off, the site's upper node was away, all servers were wiped, and the site rebooted while none ran. The checker allows that only within 1 s of the ACK, and these came up to 117 ms earlier. It was left as it is |

In that last run, another upper node had run for 0.24 s and taken nothing over, probably because a node that has just started waits 500 ms for its peers. In one replay each, the same faults lost 337 blocks with a page, and none if the site did not reboot or that node ran for 0.8 s.

## The seven runs on 66288b8d

A model traced these from their kept records, and replayed none. The checker reported no broken promise about lost blocks in them.

| Runs | What showed | Cause |
| --- | --- | --- |
| `plain` 77117, `hostmove` 77133 | 137 PDU errors, and 6 gaps | W1310. Both had `held_mb: 0.2`, and the tester's MAC has no `will_resend`. Every error names the site's patience. For the six users that were read, the MAC had kept offering later blocks |
| `all` 77116 | A block in doubt | Probably W1621, by another way. The site had been wiped, and its alert had not been accepted. Its MAC released a user just after two servers had crashed, and a block that had had a NACK came in doubt. The records do not show whether the upper node took that release as the last word |
| `crash` 77312, `onemove` 77127, `hostmove` 77133 | 1 to 9 blocks were still held | Every acknowledged block had been delivered. The MAC had dropped all 446 sent blocks that were still open without `give_up`, and the site leaves those open while nothing waits for them. Each got its gap at the stop. The held copies are inferred to be of those blocks |
| `all` 77316 | A site exited with 3, twice | etcd went away during that site's first start. The status is the documented one, and the third start served |
| `hostmove` 77133 and 77233 | Upper nodes exited with 3 | The tester had filled their storage |
| `hostmove` 77233 | A site exited with 2 and "bad file" | The tester had taken its file descriptors as it started. The readers of configuration and keys took any failure to open a file for wrong input |

## Runs that failed, and were not traced

None of these showed a lost block, but for the last item. They have no bug file.

- Eleven of the operator's sequences stopped before their check for losses. Five met the documented pause after a fault of the storage, four a second page after a restore, and two a page after a site's power cut and a restart of all servers.
- One command on a shared folder was refused until it was given `--shared`.
- Two runs on 68cbbff3 refused healthy ledgers after two restores of etcd. They resemble H908, and were not replayed after its fix.
- One run on 66b92223 handed over six unacknowledged blocks in doubt after sites had drained. In four others, up to 16 blocks stayed held, probably because the tester's MAC gave them up without a word.
- One DU had 2 CRC failures in 6,343 PDUs at 45 dB, and one application was told of a loss when nothing was lost.
- On 293dc20d, eight sequences and one load run got too few ACKs on overloaded CPUs. In another load run, 171 acknowledged blocks were still held at the end, probably behind blocks that the MAC had stopped resending (W1310). In one with a MAC that throws, a block was delivered whose pass the MAC had not heard.
- At a load of over 100, four tests failed once and passed later: `servers_restart_in_turn_with_many_blocks_of_an_absent_site`, `crashes_in_turn_leave_no_doubt_with_shared_storage`, `site_whose_host_is_behind_leaves_a_wrong_raw_clock`, and a play in which a deaf site holds up a drain. [Two of them](flaky-tests.md) have since been traced.
- Three of 25,926 right blocks with a CRC of zeros did not pass in four redundancy versions. Their limited buffers were only 40 bytes larger than they were.
- On 66288b8d, the checker excused 52 lost blocks, since their site had rebooted and two domains had been harmed within a second. That is looser than the promise, and nobody audited them.
- On c8eddc58, a page stood with no loss in four load runs. Once, after a blackout, a page awaited two servers that had been drained and removed.
- On dcb76a93, an upper node with a `Receiver` that throws exited with 1 in two runs that lost nothing. One of the operator's sequences raised two pages with no loss, and resembles W2601. Three CRCs failed at 45 dB, probably since the tester's UCI left a code rate over 0.95.

## Flaky tests

Beside a load of 40 to 130 on 32 CPUs, these passed 50 times of 50: `launch.RunTest.DamagedAndMisrouted...` and `docs.operations` on 68cbbff3, and `package.outside` on bb7359a2, after [C1301](bugs/C1301-outside-test-times-its-file.md). The other tests of `launch`, and C4's, were not repeated.

These were repeated on the programs of c8eddc58, on 8 CPUs and with no sanitizer. The three rows of live tests ran side by side, and time ran out before 50.

| Tests | Passes, with no failure |
| --- | --- |
| `revocation_ends_what_a_faulty_du_has_raised`, after [C1800](bugs/C1800-test-overwrites-its-own-petition.md) | 60 |
| `check_of_an_interrupted_simulation`, after [C1801](bugs/C1801-test-inherits-an-ignored-interrupt.md) | 50 |
| The 56 other fault tests that were added or changed since 293dc20d | 12 each |
| `docs.operations` | 35 |
| `package.outside`, on 2 CPUs | 36 |
| All of `launch` but `FaultsOverDpdk` | 379 in all, and at least 11 each |

In three runs of all 668 fault tests on c8eddc58, only C1800's failed, each time.

## The checks of 0.8.0

| check | result |
| --- | --- |
| 30,000 fresh `ledger` schedules, from seed 8100000, on 4ead6a10 | None broke a promise of safety. One, 8106163, took 1.7 s to empty its servers where 1.5 are allowed, as it does on 0.7.1. That is [H4100](bugs/H4100-orphan-passes-one-gap-a-sync.md) |
| 30,000 more, from 8300000, after the last change to the programs | None failed |
| 6,000 of `faults`, `disasters` and `stale`, from 8200000, with `--disk 0.15` | None failed |
| 92 outside scripts, played by a model that wrote none of the changes | 90 held. One fails in its harness on 0.7.1 too. The other showed [H560](bugs/H560-a-site-holds-up-a-drain.md) again, and holds since that was mended. No controls were played |
| The clients' own record | [The record check](record-check.md) has it |

Merging eight models' work broke things that none of them had seen alone. The inquiry's new wait left rebooted sites without uplink, the scope of a DU's key lacked the new answer about rolls, and sites swept a starting pool. The full suite and 800 schedules of the other kinds than `ledger` found all three within minutes of the merge. The `ledger` schedules, which each model had played, showed none of them.

The first submission of these fixes was refused for one live test, [which stopped a site too early](flaky-tests.md#a-site-that-had-not-joined).

These are known and have no bug file:

- Since the data path was changed, [fewer slots of overloaded peak cells are on time](roofline.md#by-turns-with-071).
- Two simulated networks that 0.7.1 did not carry are worse now, and were not traced. A large pool sends 506,000 datagrams as it starts, against 306,000. One site of nine carriers has 48% refused, against 38%.
- With equalised layers, the row of `bench_phy_tables interference` with a neighbouring cell reads 0.16 dB worse than 0.7.1 on its own seed, and 0.09 over 48 seeds. After four transmissions they need 0.10 to 0.16 dB more, which no table covers.
- A waiting `pool init` exits with 2 if an upper node is added and takes a site meanwhile. It says to try again.
- Two rests of [W2500](bugs/W2500-restore-counts-too-many-as-lost.md), by reading. If a restore is accepted while its site is away, and that site restarts twice before the servers answer, blocks that were given up may count as lost. And the gaps of a user that attaches to the old run after an adoption, within the 0.9 s of a lease, count as earlier ones.
- While a site's upper node is away, a server's drain ends once the sites have moved, with no new roll.
- A cell that goes deaf with under four devices raises no page.
- The reference application has fixed room for its ledgers, and no ticket before it stops.

## The testers of 0.8.1

All were models that had written none of the code. They had the brief, the promises and the known bugs, and played the real programs in stretched time on a busy host.

Three tested 0.8.0, for 35 to 50 minutes each.

| Part | What it played | Finds |
| --- | --- | --- |
| The clients' record | 86 random runs of 23 mixes, with 7,185 faults and 1,476,002 ACKs. Its checker judged each block by its holders. 207 blocks were lost, each with a page and only after every copy had gone | W6103, and three ways to a block with no ACK (W8104, W8105) |
| Pools of DUs, and the codec | Ten random runs with 320 of the operator's procedures, and a soak of 124,000 PUSCHs | O8405, W8510, W8513, O8515, T8516 |
| The operator's tools, and the alerts under Prometheus | 27 random runs with about 375 procedures, and 16 restores | W8600, O8601, W8511, W8512, W8514 |

Others then tried to break the fixes, for 20 to 30 minutes each. **Six of the fixes did not hold,** though each had passed its own tests and the script that first showed its bug.

| Part | Finds | Only read |
| --- | --- | --- |
| The library, the DU client and the planner | Two restores that L8500's fix missed, of which L8517 stays open. H8507 with slow checkpoints. W8402's fix refused good blocks | T7100, H2901, H6101, W8403, O8404, O8405 |
| The ledger and the spool, with five upgrades from 0.8.0 | Two restores that L8101's fix missed | W6100, L8102, W8103, W8106, L8107, O8004, L1620, H8306 |
| The later fixes of those finds | One more restore for each of L8101 and L8500, and a spare that W8602's fix let through. No tester tried the fixes of these three | W8402, O8700, W8702, W8110 |
| Keys, names and health | W8702, which W8303's fix had caused, and O8700 and O8701 | T8308, W8311, W8510 to W8514, O8515 |

The tester of the ledger also played 25 random runs of the record check on 62cc99b1, with 1,747 faults and 523,915 ACKs. No tester tried the fixes of the OCUDU connector.

These runs were flagged and not traced:

- `disk` 3200016, on 62cc99b1: two upper nodes with slow or hung storage had logged their stop, and had not ended. They were probably waiting in `finish`, as documented.
- Three runs on 0.8.0 had late slots or refusals while the host stalled, and were not played again on a quiet one.

These are leads, by reading unless it says otherwise:

- Warrants' numbers repeat after a restore, so a second restore to a newer backup may take the wrong site's word for a proof.
- `keys enter` once took a key that 0.8.0 had retired, with the store intact. Sites that run on through a mistaken `enter` stay locked out if the store is then restored.
- The fix of W8403 may miss a deaf carrier whose devices skip grants.
- `apply` takes more layers, but keeps the first `carrier.ul_layers` for timing and memory.
- A DU whose TDD pattern has no uplink slot never gets into service.
- A hung thread of a site that has no downlink may raise no alert.
- Of 63 pages that stood in the record check of 0.8.0, 44 had lost nothing. That check still judges pages by the faults, and not by the holders.
