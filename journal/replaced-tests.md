# Replaced tests, checked

A test that is changed must stay as strict. A model that wrote none of these changes read each against the test that it replaced.

## Less strict, and mended

| Test | What it had lost | Now |
| --- | --- | --- |
| `sim-server-takeover-2000` (d5c9b43) | The kill moved to a fuller instant, which is stricter: 1,503 to 1,770 in flight on eight seeds, over a floor of 1,400. The old instant's case had no floor, so it could pass with little to take over | That case has a floor of 800. Eight seeds have 810 to 1,179, so the old 1,000 did hold by chance |
| `stale-map.sh`, replaced by six fault tests | The count of holders at each ACK | `Pool.expect_two_holders`: each ACK in the site's record was sent by a server that had heard from another, and both had the block by then, within 500 us for their clocks. It fails when one record is made to name nobody. Where two servers lose power, it starts after that |
| `custody.FirstStart.AfterSlot0...` | It waited for a false alarm for 20 ms, in place of 1,100 | 1,100 ms, and the site must still serve within 20 |
| `membership.RosterTest.ANodeIsRemoved...` | It compared the whole map, and then only two nodes | Every node's state. The dates differ by design, and have their own test |
| `upper.Endpoint.ADamagedOrMislabelledBlock...` | A release with no bytes, which is now a reminder and no bad message | It is sent too, and must not take the block's place |
| `search.PlantedBugs` | `trust_dead_life` was found only at seed 2,418, beyond the 2,000 that were allowed. Failures that were passed over were not replayed from a file | Each bug must be found by seed 2,000, and those failures are replayed (249362d). Each symptom must match whole, which is stricter. A search still starts at a seed that is known to show it |
| `sim-admit-surges-and-brief-crash` (96906ec) | It is marked as open (T2), and took seed 920237 once its first schedule passed. The expectations are the same, but nothing held the first schedule to them | That one is `sim-admit-three-surges-and-brief-crash`, with no mark |
| `faults.size_with_racks_and_a_kill_of_its_own` (10caf55) | It accepts "No size held", which is what it gets, so it no longer reaches the check that the answer survives a rack. It still catches a wrong answer | `size_with_racks_and_a_kill_in_a_longer_run` requires an answer, and loses each rack. It has 6 sites for 0.32 s in place of 18 for 0.08, and was not played on 0.3.0. The first test stays less strict |

The six fault tests still have a smaller site than the script had. `sim-loss-map-*` play the script's schedules in the simulator.

## Less strict, and left so

| Test | What it has lost |
| --- | --- |
| `operate.WrongClocks.*` | They step a mock of the host's clock, with the same offsets and limits, and so no longer run under the sanitizers. Only `launch.Events/FaultTest` steps a process's clock there |
| `faults.application_has_cursors_of_a_longer_run`, `fapi.SavedState.MayBeAhead...` (7323c0d) | They changed with the code, which refuses less. The first now also alters the record's epoch, and the second empties the record. **The dropped case loses blocks in silence.** It is [L46](bugs/L46-cursors-that-are-too-high.md), and the first workload is a test again |
| `faults.size_with_a_long_heading` (cda891d) | It plays 0.2 s, since 0.05 no longer finds a size. It is as strict about the heading. The dropped workload showed [T11](bugs/T11-refusals-after-a-crash.md), which has cases of its own |
| `search --kinds surges` (96906ec) | It draws no more sites than the link has room for the plans of. Such a pool is now refused at its start, so none that can run is left out |
| `sim-admit-switch-stutters-on-any-seed` (b0a452a) | Ten seeds in place of twenty. It is marked as open (T10) |
| `test::eventually` (b0a452a) | Under the sanitizers it waits 80 s in place of 20, which is the same air time as without them |
| `tests/sim/clock_step_test.cpp` (23ff873) | It is not built under ThreadSanitizer. It runs on one thread, and the other two builds play it |

## As strict

| Test | Change |
| --- | --- |
| `api.PoolTest` (28b6b39) | Time is stretched 40 times in place of `auto`. No assertion changed, and none is about lateness |
| `fapi.OwnMac.TheMarkWaitsForAHole` | A release now gives a hole up (L7). It is still refused while an attempt is open, and giving up has tests of its own |
| `sim.Clocks.AServerWhoseHostIsFarOut...` | Stricter: the server must work on, and no slot of the run may be missed |
| `inventory.Cells.*` | More is refused, each with its message, and what is read is compared as before |
| `custody.Kept`, `Silence` and `WrongShard`; `drain`, `users`, `envelope`, `seal`, `ru`, `runtime`, `store`, `upgrade`, `assembly`, `sizing`; the fuzz player and the stage | They follow an interface or the protocol, and assert the same or more |
| `released` | A third release |
| `operate.Guards.AStaleState...` | Stricter: a state that is in use is refused too |
| `live.FileDisk.ReportsAFullDisk...` | Its write still reaches /dev/full |
| `spool.Format.AnotherEpoch...` | Each case still has one exact answer |
| `operate.OwnEnds.AnApplicationIsToldOfALoss...`, and `fapi.IgnoredGaps`, which is gone | An application can no longer leave `gap` out (L9), so the test requires that call in place of the error |
| `custody.Kept.ABlockSentWithoutEnd...`, `CatchingUp.ThatHoldsAcrossGenerationsToo` | Each expects, exactly, what a fix changed: no attempt is dropped, and every place hears its gap |
| `operate.OwnEnds.AMacThatDropsABlockUnsaid...`; two `fapi.OwnMac` tests | The MAC claims the block, so that the release is still what gives it up. The others wait for the delayed `ue_ended`. All counts are the same |
| `sizing.*` | Stricter: a run counts only if it holds |
| `tests/audit/host.py` | It removes its own scratch folder |
| `check.Verdict.ADiskThatReturnsAfterAGap...` (fc0405e) | The old test was marked as open, and asked the checker to excuse a returning disk unasked. The new one requires the breach, and the old answer once the checker is told that the disk was given up. Only the search can tell it, so `ranpool check` still names that loss a breach. It is exit 1 either way ([V7](bugs/V7-check-false-alarms.md)) |
| `check.Page.*`, `check.Compare.*` | Their fixture has a live second copy, since the checker is stricter. No assertion changed |
| `custody.RemovedWhileItRuns.*`, for `Views.TheTripwireCatches...` (404b305) | The servers now refuse the ACKs that the old test needed. One test requires that, and three the alarm. Two of those inject the message that trips it |
| `membership.PoolCommand.SaysWhichMap...`, which is gone | It checked only a line of advice, which went with the copies of the map (L4) |
| `membership.RosterTest.ABadMapNamesItsFault` | The unknown format is 3, since 2 is read |
| `operate.Guards.MetricsGiveTheVersion...` (b56badb) | It waits for the map before it opens its idle clients. The scrape that is judged is still a single one |
| `sizing.Trials.ChargeALargeServersCoresMoreAndOnlyOnce` | The old one asserted the bug V8. The new one requires the charge in the answer, and that sizing again takes it out |
| `inventory.Cells.TotalsAreNoSites...` | "Total Garage" is read with a `site_id`, and is an error without. Both are asserted, and no site is dropped in silence |
| `server.ThinDownlink.AWideCarrier...` (bb00616) | Stricter: half the link, and a wider block |
| `faults.copy_of_a_state_is_used_with_no_epoch`, `operate.Fingerprint` (7653b1a) | A missing epoch is now refused, so they write 0, which is what it used to mean |
| `server.GovernedLink.*`; `deliveries` in `test_growth.py`; `api.PoolTest.ADecoderThatLies...` | A new argument; blocks are matched by place and full number; a new name. No limit or assertion changed |

## Accepts more, with the breach planted

The second checker, `tests/audit`, accepts two things that it did not.

- A gap for a block that its MAC gave up. Six planted histories show that a silent one, an early one and a wider one are still found.
- On separate machines, a hold that is dated after its ACK, if the ACK's record names that server and the server did record a hold ([why](order-by-cause.md)). That rests on the server's word, with no bound in time. On one clock nothing is excused, and an ACK that names no second holder is a new breach.

## After the last fixes

A model that wrote neither change read both.

| test | verdict |
| --- | --- |
| The two `launch.RunTest` tests of [C7](bugs/C7-stall-fails-an-on-time-test.md) | The same workload and assertions. At a stretch of 100 they ask less of the pool's speed than at about 20, and they no longer play `time_scale: auto`. That assertion has moved to `launch.Events/FaultTest`, which does |
| `incarnations.EveryKind/Replaced.ANodeThatKeepsItsAddressOutlivesAStartBesideIt` | Less strict. The case that it dropped is [H44](bugs/H44-start-beside-a-node.md), which has a marked test |

## The last changes to 0.4.0

A model that wrote none of the three read each.

| test | verdict |
| --- | --- |
| `operate.PrometheusTest.ScrapesARun...` (999ab3e) | As strict. The workload and assertions are the same, and none is about speed. Prometheus's low priority cannot lose the last scrape, since the run waits for it |
| `scenarios.kestrel-x10` (af152be) | It plays and asserts the same, but its 300 s were the only limit on the simulator's cost, and the new 900 s hid [O18](bugs/O18-census-adds-every-site.md). A limit on wall time fails with the host, so it stays. `faults.further_servers_take_little_memory_for_each_site` now guards the memory; nothing guards the time more closely |
| `deliveries` in `test_growth.py` (a242f1f) | Stricter: it matches blocks of every generation, and the old one only the first. Both gave nothing for a history that cannot be read, with which `count_of_upper_nodes_is_changed` passed. That test now requires deliveries, and the helper all three of the scenario's counts |

## The fixes of 0.5.0

A model that wrote none of these read each against the test that it replaced.

| test | verdict |
| --- | --- |
| `faults.whole_host_is_written_back_in_place` | Stricter: every file at the top of the folder goes back, and the mark is off |
| `faults.application_has_longer_cursors_as_its_site_restarts` | Stricter: any alarm did, and now it must name the cursors, and every block must come afterwards |
| `faults.late_name_of_a_shared_host_ends_the_node` | As strict. It takes away the two new ways in which the node could know the host, so that it still reaches its assertions |
| `faults.spool_disks_are_mounted_late`, `released.GrownPool.ASpareFinds...`, `incarnations.SitesWord.*` | The same steps and assertions, through a helper or a new argument |
| `fapi.OwnMac.APlacesNextUeWaits...` | As strict about the wait, which is now to a given slot. Its stall went with the timer that it tested |
| `custody.ReplacementSearch` | Wider: upper nodes are replaced too, and absences may be short. It now plays only nodes that keep lineages, as real ones do |
| `custody.Views.ASiteThatWasCutOff...` | It follows the fix of H34, by which a site may serve on the word of servers that ran throughout. So two servers now restart, and the site must still be joining after 100 ms in place of 10. The old case is no longer refused, on purpose |
| `model.joining_holds` | It assumes more: two servers know of a replacement, where none had to. `lineages.pml` is to show that. It also plays restarts, and a further rule must be needed |
| `server.LedgerWithLoans.*` | Stricter: the bound that was marked as open is now required |
| `sim.Heartbeats.AShardThatIsFlooded...` | Stricter: ten seeds with the same limit each, and a limit on their sum |
| `cases.sim-server-takeover-2000` | The same limits on three seeds, with a larger pool and faster links. The old workload now has only 1,253 blocks in flight, under the floor of 1,400. Played again, it meets the other limits (174 us, none late), and `...-at-a-slots-start` keeps its pool |
| `faults.size_of_two_sites_from_very_short_runs`, which is gone | It was marked, so it could not fail. [T11](bugs/T11-refusals-after-a-crash.md) is open, and its two cases are judged below. Nothing asks any longer that such short runs find a size |
| `tests/fuzz/player.h` (9897ed0) | It accepts more: doubt for a user below its site's mark of a later generation, which is what the fix of L58 delivers. A user that its site serves still may have none, and the harness still notices its three planted bugs. A second model met the same input by fuzzing, and made the same change |
| `tests/service/service.py` (ecdc064) | The same limits, over a harder start. It is less strict about memory that follows peaks, on purpose: the worst peak comes first, which could hide a smaller leak in resident memory, and allocated memory is each period's least. A leak still raises that least. Read, and not played |

Another model read these, and did not run them.

| test | verdict |
| --- | --- |
| `tests/package/shortened.sh`, stretched 100 or 200 times in place of 40 | Less strict about lateness, which the pages' commands do not claim |
| the same, with `size --seconds 1` in place of 0.2 | Less strict, and changed after `docs.tutorial` failed. 0.2 s also failed on 6 of 24 seeds of 0.4.0, so the test was wrong. It now fails on 10, which this no longer shows ([T11](bugs/T11-refusals-after-a-crash.md)) |
| `let_run_until`, and `until` in `clock_steps` | As strict: they discount only stalls of over 0.1 s |
| `launch.RunTest.TheDrainWaits...` | As strict: the pause still outlasts the traffic |
| `tests/audit`: the drill's SIGTERM, and the switch's lines | The first was wrong. The second excuses nothing |
| `inventory.Cells.AnEmptyValueIsRefused...` | Stricter: it compares with the sheet's own value |

A third model read the rest, and played them.

| test | verdict |
| --- | --- |
| `cases.sim-server-owner-dies-in-tiny-pool` (9a63a0f) | Stricter: no attempt may be refused, where the first 10 ms were free. 0.4.0 fails all four seeds, with 27 to 33 refused. Seeds 5 to 24 hold too |
| `cases.sim-server-dealer-dies-in-sparse-pool` | New, and marked. T11 shows on two of its five seeds, and on four in 0.4.0. It asks nothing of promises 1 to 5 |
| `search.Search.SwampedServersServeEverySite` (9a63a0f) | **Less strict, and mended.** Its schedule had passed among the fixed ones, and was marked when T11's fix made [H54](bugs/H54-swamped-servers-starve-an-uplink.md) show. The mark hid any failure, a loss too. It now covers that symptom alone |
| `search.Verdict.CountsAnAddedServer...` (7c71c77) | Stricter: the search excuses fewer gaps, and the case that it still excuses is asserted |
| `faults.both_holders_are_replaced_and_return_unknown...` | As strict about loss, and its mark is off. It asks less about service: an old server that stops itself is installed anew first |
| `give_name` in `test_retired_name.py` (55fe48e) | As strict: it renames the same entry, by address and port, so that it also suits one host |
| `faults.backup_is_restored_after_a_power_cut...`, `roll_back` (852844a) | The same steps and assertions, through a helper or a new argument |
| `faults.spool_files_are_deleted_while_blocks_wait`, `site_restarts_while_the_end_of_a_ue...` | One lost its mark, and the other had a line wrapped |
| `live.FileDisk.TellsALostFileFromAFailedSync` (1e89af8) | As strict, through a new call. A failed sync marks no file as lost, before a deletion or after it, and the deletion marks exactly one |
| `faults.bound_spool_was_noted_by_the_fourth_release` (426976f) | As strict: the whole note is still matched, and must now end in the disk's label |
| `faults.spool_files_are_deleted_after_the_last_write` (1e89af8) | Its mark is off. It now waits until the servers notice, so it does not bound that time, which was 0.3 s. The test of `FileDisk` does not either. The loss is judged as before |
| `faults.faded_ues_leave_room...`, `dead_sites_backlog_leaves_room...` (8dbd67d, C11) | As strict about memory: workload, limit and patience are the same, and only a refusal for a silent partner is gone. No server fails in them. They no longer play the default `pool.silence_us` |
| `namespaces.*` (8dbd67d, C12) | As strict in air time: the same workload, seed and assertions, and a failover must still show. A host's CPU time counts a quarter as much, so they notice less of a slower program, which they were not written for |
| `launch.RunTest.DamagedAndMisrouted...` (8dbd67d, C12) | As strict: only the stretch differs, and it still wants exit 0 and over 10 rejected datagrams |
| `cases.sim-server-five-neighbours-die`, `LIMIT_S` in `play.py` (8dbd67d, C13) | As strict: both only end a hang. A simulation's result does not depend on them, and each `expect` still has 60 s |
| `search.Search.SwampedServersServeEverySite` (83bfb41, 3742692) | Stricter: any other failure is now outside the mark. Its old schedule is among the fixed ones, unmarked, and it plays a new one |
| `move` in `test_lineages.py` (0a8606c) | As strict: it skips only the wait for an application that is off, and so cannot sync. The one test that does so has waited for the sync before. The others take the same steps |
| `faults.node_moves_back_to_its_first_host...` (08fe74d) | The same steps and assertions, through a helper |
| `Pool(server_hosts=)` in the harness | Without the argument each node has the host that it had |
| The marks of T14, L31, L60 and L61 | Stricter: they came off tests that are otherwise unchanged |
| `faults.stall_is_not_excused_once_the_switchs_history_is_gone` (06f5111) | Stricter: its mark is off, and it wants exit 2 and the file's name, where any status but 0 did |
| `unmount` in `test_unread_spools.py` (`--lazy`) | As strict, by reading: it no longer fails while a file is open. Where it succeeded before, it does the same |
| `gather_test.cpp`, `prometheus_test.cpp` (75b907e) | Lines were only added |

## The fixes of 0.6.0

A model that wrote none of these changes judged them by reading.

| test | verdict |
| --- | --- |
| `faults.small_steps_follow_a_pause_of_the_sites_machine` (H58) | **Looser.** While it was marked as open, it wanted three quarters of a healthy site's slots within 0.2 s, which a busy host missed with the fix too. It now waits for 300 slots, and can pass without the fix. The bound is in `protocol.EveryKind/PausedMachine.*` |
| `faults.replaced_host_with_a_read_only_folder_boots` (L61) | Looser in that the read-only node need not serve, which is the fix. Stricter in the rest: the run is judged, and the replacement must serve again |
| `OlderCopy.FromAnUpperNodesLastMoments...` (V30) | Another claim: exit 2, where the marked test wanted a verdict with no loss. Two more tests guard against refusing too much |
| `faults.history_fails_before_a_normal_stop` (V33) | Stricter: it wants exit 2 and the cause |
| `test_lineages.py` (L60), `second_loss_test.yml` (O29), `sim-upper-cannot-sync-while-users-leave` (T17) | Stricter. The second has the new gauge in its input |
| The tests of L31, L46, L66 and W30 | The same steps and assertions, through helpers |
| `tests/support/stage.h` | Neutral: its disk saves a lineage at once, so no staged test sees L61's wait |
| `Endpoint.AGivenUpBlock...` (L46), `views.pml` (W40) | Changed by their author to follow the new message and rule. No second model judged them |
| `move` in `test_lineages.py` (c64918d) | As strict: it only adds waits. These tests no longer cover a power cut before a peer has saved a replacement |
| `faults.servers_return_with_no_map...` (61335cb) | The same assertions and trigger. It no longer has ACKs by the far pair beyond the cut, whose loss takes both holders and the site |

## The ledger: cursors, alarms and a site's state

These were changed by the model that ported them, and no second model has judged them. Throughout, a gap of unknown length is now an end that is not settled, and the alarm is one of the ledger's pages.

| Test in `faults` | What changed, and why |
| --- | --- |
| `servers_restart_in_turn_with_many_blocks_of_an_absent_site`, `_while_the_site_cannot_close_a_roll`, `_beside_a_dead_site_and_a_removed_server_that_runs` | **Less strict.** 0.6.0 raised no alarm, since it surveyed the copies between restarts. A roll moves only by the site's echo or a drain, so these page. They assert that no block is missing or counted as lost, and that `pool accept` clears the page |
| The tests of W7 and W46 | The same page, where they had asked for none and were expected to fail |
| `old_state_is_written_over_the_same_file`, `whole_host_is_written_back_in_place`, `backup_from_a_planned_stop_*` | **Less strict.** Every copy of the later blocks is destroyed. 0.6.0 saw the rollback in a file's time, and named a gap. Now the users carry on, and the test asserts the page, that all later blocks come, and no other breach. The last four stall the syncs after the site's start, since it now needs one, and put back the turns in place of `lineage/` |
| `site_is_not_taken_for_new_...`, `backup_is_restored_several_users_later`, `backup_is_restored_*_the_holders_start_late` | **Less strict** for blocks that the application had synced and then lost itself: `ledgers_behind` must page, but no gap need name a user that the ledger never had. Stricter for the rest: the site must serve at once, and every block that was not synced must come, in order or late |
| `all_disks_are_lost_and_two_servers_start_late` | **Less strict.** It now has etcd, which survives. With the store lost too, it is the test of W28 in every bit, and 0.6.0 raised the alarm in both |
| `spool_cannot_be_read_at_one_start` | **Less strict.** One failure domain is not waited for, so its blocks may come late. All must come |
| `application_has_*cursors*`, `application_has_the_ledger_of_a_longer_run` | An edit or another run's ledger must be refused with exit 2 and its cause. With the right ledger every block must then come, and now with no alarm. Three `application_imports_*` tests have the wrong cursors that nothing can check, one of them in place of `_and_no_record_after_a_reboot`. They waive only the judge's own cursor, and assert rising numbers |
| Other tests of a restored backup | They adopt the ledger if it is stale. Users that were "set aside" now wait |
| `copy_of_a_state_is_used_with_no_epoch` | A copied state is no longer a reboot. Its users must carry on, with no gap, late block or alarm |
| `old_state_is_written_back_and_its_note_is_deleted`, `old_state_is_behind_the_note_of_the_fourth_release` | The note is gone. The first is now the same as `old_state_is_written_over_the_same_file`, and is deleted. The second's rollback is `old_state_is_written_back_while_the_upper_node_runs`, which loses no block |
| `site_on_a_slow_disk_is_killed_again_and_again` | It can no longer time its kills by the note |
| `server_stops_while_its_disk_does_not_sync`, `_its_lineage_does_not_sync` | Both files are gone. One test has both triggers, and stalls the whole folder |
| `new_pool_starts_with_two_servers_late` | No unused users end any more. It waits longer than a page takes |
| `upper_node_crashes_before_it_logs_a_loss` | It lets the application sync the page before the crash, since the ledger is what keeps it |
| `run_is_checked_after_a_start_with_too_*_users` | They move the turns aside with the ledgers, or the mistyped start would exit as stale |
| The tests of H34, H71 and H75 | Stricter: they now end with the judge |

## A second model's verdict on 0.7.0

A model that wrote none of these changes judged them by reading. It read the whole difference for the fault harness's judge and pool, the cases, `custody`'s catching up, silence, replacement and backlog, four files of fault tests (false alarms, loud losses, site state, third copy), the audit's streams, most of the fuzzer's player, and the tests of C14 and C15. Of the other unit tests it saw only the lines in which just a number or the kind of assertion changed. It did not read the other fault tests' changes, and compared deleted files with their successors by name alone.

| kind of change | verdict |
| --- | --- |
| The judge of the fault tests | As strict. A late acknowledged block is a breach unless a test allows it, and blocks are now told apart by digest. It no longer asks that a place's users come one after another, which the interface no longer promises |
| `excused_before`, in the tests of a site's old state | **Less strict**, as the table above says. A page stands in for a gap that named the user. `roll_back` still asks for every block that the old state had |
| A page where 0.6.0 raised none: three tests of restarts in turn, and `custody.Silence.RestartsInTurn…` | **Less strict**, and a step back for operators. Servers that are restarted without a drain while a crashed site is away now page falsely. The table above omits the last test |
| `cases.sim-loss-given-up-on-a-bad-link`, split in two | **Less strict**, and not listed above. The half that keeps the site's crash had `uplink.in_doubt == 0`, and now lets a given-up block come late, in doubt. It asks as much about loss |
| `users.unsettled` in place of `users_cut_short` in the cases | As strict |
| `custody.Replacement.*` | **Less strict** about fencing, by design: a replaced site may be served again, and the test asks that its block comes late. Three tests of what servers remember of a replacement are gone. Waits rose from 15-100 ms to 110-300 ms of simulated time, so the earlier bounds no longer hold |
| `custody.ReplacementSearch` | **Less strict** in that two runs may acknowledge one number, and the page has 1.1 s more. As strict about silence: each block is followed by its run |
| `custody.Silence.Questions…GrowRare`, at most 2 in place of exactly 1 | Slightly less strict. It also passes if nothing is asked |
| `custody.CatchingUp.*` | As strict about loss. The tests of disowned cursors went with their mechanism, and the new ones ask for both runs' bytes |
| The audit's streams | As strict, but for `place_taken_early` and an end's cursor, which the interface no longer has. A given-up gap no longer excuses a loss, which is stricter |
| `tests/fuzz/player.h` | **Less strict.** Once a site has had two runs, or a place two users, any doubt, gap or end passes there. It had asked that of each user. Order, marks and block checks are as strict |
| The search's planted bugs | As strict. Three went with their mechanisms, and six came |
| `Search.SwampedServers…`, on up to 48 seeds | As strict: the first failure of any other kind still fails it |
| Deleted: lineages, cursor file, progress file, views, and three models | Their mechanisms are gone. By name, the triggers of replacement and of lost or old files are in `test_turns.py`, `test_retired_folders.py` and `test_ledger_files.py` |
| `figures_test.cpp`'s partitions, `second_loss_test.yml`, `outside.sh`, `sizing_test.cpp` | Stricter for the first. The others follow a changed interface, and are as strict |
| C14's marks | Stricter |
| C15's waits | As strict about results. `clock_steps` no longer counts a start's time beyond 0.3 s, and its window begins after the first scrape, so on a slow host it bounds the time to recover less tightly. The threefold stretch under ThreadSanitizer is less strict about lateness, in that build only |

## T2's marked case

`sim-admit-crash-as-downlink-surges` showed T2 on its one seed, and stopped doing so when the messages grew by a few bytes. T2 is not mended: it shows on 4 of the seeds 5076 to 5200. The case now plays 15 seeds, must keep promises 1 to 4 on all, and must show T2 on one.

## Two tests of the operator's pages

No second model has judged these.

| test | change |
| --- | --- |
| `operate.LossByHand.ASiteGoesWithThemAndItsUpperNodeSaysSo` | It lets the air second pass that the page is due after. Its wait was 0.8 air seconds, and so had passed only on a slow host |
| `operate.PrometheusTest.TheRulesFireWhenTheyShould` | Its unserved site also has `refused_total`, which every site exports and the rule now reads |

## A second model's verdict on real cells, the new admission and upper failover

A model that wrote none of these changes judged those from b7fc2061 to 4ef5cdb9, by reading. It read the changed lines of the witness, of most of the checker, and of the cases and the tests of the search, the simulator, the server, custody and faults. Of the other tests it read only the changed assertions. It did not read new files.

| change | verdict |
| --- | --- |
| The witness counts a site as cut off if it was at any time from the slot's end to the ACK | **Less strict**, by at most one deadline after the cut ends, and needed: such a block's copies were made during the cut, which assumption 2 covers |
| With shared storage, the witness counts a site as cut off from *any* upper node, and takes any upper node's page | **Less strict.** It does not know who held the site, so a page about another node's site hides a silent loss. Pools with one upper node are judged as before |
| The checker takes calls from every upper node that has served the site | As strict about order and repeats. A dead or rebooted one of them now excuses the site's unrecorded submissions, even while another held it |
| `server.TwoStandbys` | **Less strict.** Two sites have wide blocks where three had, and it no longer asks that the standby with more time is preferred. It could not be restored: with the earlier load, 6 of its 120 blocks get no ACK, so the new admission takes less here |
| `Ledger.ALostPartnersGrantsAreRealWorkUntilItIsHeardAgain` | Gone, with `on_takeover`. The other tests of the ledger keep their limits, but for one that expects the downlink's loan and one with a block of 700 us for 800 |
| `trunk_admission_test.cpp`'s large plans now report `waiting` | The limits are the same, but they no longer cover a MAC that gives no `buffer_status` |
| `shared_storage: false` in two cases, four stored schedules and one test of verdicts | As strict: it keeps what they played |
| `sim-admit-crash-as-downlink-surges`, and the schedules of L136 and H92 | Stricter: they must now pass |
| The tests of captures and framing | As strict for the uplink. The downlink left O-RAN's planes, and the test of sequence numbers through a crash no longer sees it |
| `sizing.Trials.NameTheMtuAndTheOneSiteThatNoSizeHelps` | As strict. Its large site has nine carriers for three, since [readers](readers.md) carry three. The assertions are the same |
| `RuntimeTest.DatagramsThatAServerKeepsAreNeverOverwritten` | Each kept datagram must still hold its own number. It no longer asks that the kept ones are the first ones, which failed in 14 of 40 runs on a loaded host |
| The rest | They follow changed interfaces, and are as strict |

`ServerRuntimeTest.WhatOtherCoresReadIsVerifiedAndHandedInOnce` now takes 20 ms for each datagram, and not 200 us. Under a sanitizer its sender was the slower, so other cores seldom had a queue to read. Its assertions are unchanged.

`drained_sites_reboot_during_an_upgrade` failed in 7 of 48 plays on a loaded host. It imitates 0.6.0 by replacing the ledger with cursors, but it left the servers' spools, which sometimes had freed blocks of a run that only the destroyed ledger knew. The pool then rightly said that its ledger was behind, and handed those blocks over as `recovered`. The first guess was that a server still held them, but with a wait for that, 5 of 64 still failed. The test now also removes the spools, once all is freed, and passed 64 of 64. Its assertions are unchanged.

The tests of ledger files now stop the traffic before they stop the site. On a loaded host, a site with 512 users stopped with blocks still behind a hole. Those wait until it runs again, as documented, so the test never reached its promise. The assertions are unchanged.

## A second model's verdict on the DU's client, sizing, trains and sick servers

A second model, which wrote none of these changes, judged those from 881661f1 to 16a2d5a2. It read every removed or altered line of the tests, and the changes to the checker's excuses and the search's draws. It planted no bugs.

| change | verdict |
| --- | --- |
| `size_with_racks_and_a_kill_in_a_longer_run` is marked as T215 | **Less strict.** It can no longer fail, and the test beside it accepts "No size held". The cause is an open regression, among the known issues |
| `drained_sites_reboot_during_an_upgrade` | The assertions are the same, and the cause is sound. **It covers less:** the servers now start with no spool, so it no longer shows that freed blocks in an earlier release's spool are not handed over again. It never had such a spool in that release's format |
| `come_to_rest` | As strict about the ledger's files. The site is now idle as it stops, which those tests never judged |
| `WhatOtherCoresReadIsVerifiedAndHandedInOnce` | As strict: the same assertions, and still 20 reads by other cores. Readers and the node meet less often in a second, so it is a milder hunt for races |
| `DatagramsThatAServerKeepsAreNeverOverwritten` | As strict about overwriting. That the kept ones are the first was no promise |
| `AfterAStallDatagramsComeBeforeTheTimerAndTheDelayIsRecorded` | As strict. It waits for the kernel's stamps where it slept |
| `Piece.HasAPlaceOnlyInItsOwnSection` | Gone with `place_in`, which only tests used. A stricter test of the code that servers ran took its place. That one [went with the U-plane headers](#the-changes-since-e7662d50) that it damaged, and `SealedRun.*` and `Runs.RefuseWhatIsNoPartOfTheSection` now hold its subject |
| `NameTheMtuAndTheOneSiteThatNoSizeHelps`, `AHeadingIsReadAsItIsMeant` | As strict |
| `sim-admit-crash-in-tdd-surge-both-ways`, `LossyServer.IsLeftByItsSites`, `Gmac.IsAesGcmWithNothingToEncrypt` | Stricter: two lost their marks, and one tries two more implementations |
| The checker's excuses | As strict. An impairment that names nodes excuses less than one that does not |
| Half of the search's impairments name one node | A new kind of fault, at the price of half as many that hit every node |
| The rest | They follow changed interfaces, and are as strict |

## The tests of V294 and H295

Both lost their marks. `site_leaves_a_server_that_loses_only_large_packets` now requires the right server's name, and waits with the harness's usual patience where it allowed 0.4 s of air time.
Both are skipped, which fails in CI, if the kernel refuses their queues. No second model has checked these changes.

A second model checked these later changes.

| test | verdict |
| --- | --- |
| `site_with_a_congested_link_blames_no_server` | Stricter, since its mark is gone |
| `site_leaves_a_server_that_loses_only_large_packets` | Its mark is gone, and it asks for the right server. It is weaker on time: it waits up to 6 air seconds, where it allowed 0.4 |
| `OnTime.LeavesOutOnlySlotsThatTheirOwnSiteOrTheSwitchMadeLate`, `Downlink.EachBlankSlotHasOneCause` | As strict. Their made-up delays follow the narrower rule of V302 |

## The changes since 11136f96

A second model read these, up to 4276b762. It planted no faults to try them, and left out the renames of c2d52e89.

| test | verdict |
| --- | --- |
| The checker takes back an orphaning when a life finds its ledger (544d9e83, ee1a6a66) | As strict. It does so only for a user that had offered no block by then, which loses an orphan's excuses |
| The checker counts an ending's ledger among a life's ledgers (544d9e83) | As strict. A life in which the application had a block, a gap or a report is still never passed over |
| The second checker's rig-late slots (49b924e9) | Stricter: only a delay of the step that failed excuses a miss |
| The second checker merges upper nodes' calls by time (c90e76da) | As strict. Its new test still finds disorder and repeats across two nodes |
| `sim-server-takeover-behind-slow-blocks` plays 24 seeds, not 12 | The limits are the same and the old seeds stay, so a fix must pass more. While it is marked as T3, one failing seed satisfies it |
| Two cases spell out `pool.uppers` | As strict: 1 and 4 are what one node for 60 sites gave them |
| `ScrapesARunAndAgreesWithItsReport` exempts `key_version` and `key_file_refused` | As strict for every earlier metric. Both are new, and a run has no key files |
| The month's work (7027071c) | **CI covers less** than when the test was new: the months with a crash, or with etcd down, in each step are played only for a release |
| The search draws 14 kinds of change, not 10 | As strict: the count is still exact |
| `release_port`, the stage and the fault tests' programs | They follow changed interfaces, with the same assertions |

## The changes since a035330f

A model that wrote none of them read these, up to 45da1610. It planted no faults, and ran only what it tightened.

| test | verdict |
| --- | --- |
| `old_state_*`, `whole_host_*`, `backup_from_a_planned_stop_*` | Stricter on loss, since each lost block must be named. **They had become looser on order:** any block could come late, where none could. Five again allow none. Two allow it only for blocks from before the restore, which is open as [W847](bugs/W847-old-states-blocks-come-late.md) |
| The witness's five excuses are gone, and it judges pages by site | Stricter |
| The witness after an `accept` | **It excused too much:** any block acknowledged before the `accept`, even one that a later restore lost. Now only those that were missing at that moment. One that was still on its way counts among them |
| The witness's exception for an ACK after an adopted ledger | The check is new, so nothing is looser. But the exception is an excuse for [W843](bugs/W843-adopted-ledger-serves-an-ended-user.md), and any site's adoption met it. Now only that site's does. With both changes, none of 3,000 `ledger` schedules from seed 79000000 failed |
| The `ledger` search begins a quarter of its schedules with an operator's story | It covers more. Those seeds draw other schedules than before, so their passing proves no fix |
| `AllHosts.GetThePoolsTimeFromAnyOneNodeAfterALeapSecond` | **Looser by 1.3 s in one case, with cause:** it demanded that one site moves the pool, which is S551. A new test holds the other sites to the old time, in another scenario |
| `OneSitesWord.GivesNoStartingServerAFarTime` | **Looser:** its last step is marked. The test was right and its fix was undone, which S569 says |
| `RemovedWhileItRuns.*`, now `Warrants.*` | The old ones demanded ACKs for a removed site. Stricter, and the third copy is still asked for |
| `AFreshRunWaitsUntilTheStoreHasItsTurn`, `site_reboots_while_the_store_is_away` | The old ones demanded L405. As strict: no service before the store is back, and service after |
| `Rolls.ASiteThatIsAddedAgainServesWhileItsOrphansWait` | The old one demanded L407. The assertions are the same |
| `Repeats.OfOneFailureToDecode...` | As strict for a block that the upper node wants. It does not try repeats against the new `Secure` |
| `Alarm.NorDoThoseThatOnlyTheServersTellOf...`, deleted, and `NorDoDrainsWhileASiteIsOff...` | **They cover less, with cause:** the guess that they demanded hid losses (L409). Three new tests demand a page there, and W412 is the needless page that is left |
| `Silence.RestartsInTurn...`, `servers_restart_in_turn_*`, `spool_cannot_be_read_at_one_start` | Stricter: no page, and no late block |
| `sites_are_added_to_an_emptied_store_one_at_a_time` | **Looser, with cause:** a page is due after a second. It allows any alarm that clears, and still no loss, late block or unsettled end |
| `UpgradeOfSpools.EveryBlockIsDelivered` | The old status of 0 was V462. As strict: it compares the same blocks, and allows one kind of alarm |
| `each_server_comes_back_at_another_address` | The old one raced with a lookup. It waits for the same line |
| `ScrapesARunAndAgreesWithItsReport` | As strict. Another test asserts the new metric that it leaves out |
| `AnyShape.UciIsTakenOutWhereverItLies`, `CatchingUp.*`, `TurnsTest.AThreadGrants...`, `Senders.*`, the tests of health, runs and logs, the log's fuzzer, the stage and the played pool | They follow changed interfaces, and are as strict |
| The new marked tests of W415 and V713 | Any failure meets their marks, where H54's names its symptom. So another bug could hide behind them |
| `size_holds_the_hour_of_the_tdd_carriers` | It is new, and was judged by its author's account alone. It failed with 0.21% refused when it was cut to 3 runs of 0.15 s, and got its first length back. So shorter trials can give a size that does not hold |

## The changes since 45da1610

A model that wrote none of them read these, up to ed7d9c7d. It built nothing and ran no test. Its figures are simulated, on 66b92223.

### Looser without enough cause, and mended

The table has these as they were found. The excuse is now deleted, and the case of the falling link has its old limit and its mark again. `LinkFalls` plays seeds 1 to 16, and allows five late slots in a row. The assertions that asked less are tightened, but the FAPI wait is [loose again](#the-changes-since-7943a807).
The five moved limits were put back when [T1153](bugs/T1153-needless-refusals.md) was mended.

| test | verdict |
| --- | --- |
| Both checkers count an unanswered attempt as refused while an `impair` sets the link's rate | **A new excuse.** It asks neither how slow the link is nor whether a server runs. With all three servers paused for 50 ms of 3 s, 97.0% of slots are on time and the run exits with 1. With the link also set from 10 Gbit/s to 9.9, 99.93% are, and it exits with 0 |
| `sim-admit-link-dips`, `sim-admit-switch-stutters-on-any-seed`, `sim-admit-tdd-cores` | **Their limits moved to fit a fix:** 12%, 9% and 3% of PRBs may be refused, where 8%, 7% and 1% could. The second is the test of [T10](bugs/T10-stutter-refuses-too-much.md), which was a bug for being over 7% |
| `sim-admit-overload-both-ways`, `OneHost.ABystandersBurstGoesBeforeASurge` | **The same:** 3,600 Mbit/s for 3,800, and 15 blocks for 17. The bystander's own assertion is unchanged |
| `SickServer.ThatStallsInStepWithTheEchoes...`, `AllHosts.RunThroughALeapSecond...` | **Their text is unchanged, and they ask less.** They require that `missed` is 0, which no longer counts unanswered attempts |
| `Admission.OnlyAWindowAboveTheMark...`, `SlowCores.WhatFitsNeitherServer...`, `TwoCopies.TheLastServer...` | **Likewise.** They expect a refusal, which a server's silence now also gives |
| `OwnMac.OnlyUplinkSlotsTakeAPdu...` | The old rule was a bug. **The new test is looser on time:** it allows about 290 slots for the give-up, where the old one allowed 218. **It is not mended** |
| `sim-server-link-falls-on-time` | It allows 90 late slots for 30, and has lost its mark. [No pool could keep the old limit](what-no-pool-can-tell.md#a-link-whose-rate-falls). But 90 is a measurement and no bound, and it rests on the excuse above |
| `LinkFall.OnlySlotsThatWereGranted...`, which backs that case | **It holds only on some seeds.** It plays 1, 2, 3, 5 and 7, and allows slots 199 to 203. Seed 4 is late in 205 to 208, and seed 16 in 212 to 215. On each of seeds 1 to 16, the late slots span at most five |

### Looser, with cause

| test | verdict |
| --- | --- |
| The search replays crashes that outrun a repair with the third copy | No excuse. The old verdict was on a pool that does not exist, the replay is judged in full, and a stuck repair is still reported. Nothing now bounds a repair that is slow, and the replay drops any other breach of the first play |
| The checker, after a site's unrecorded end (cb5bfc56) | The old one blamed the pool for a rolled-back site. The new one leaves more unverified, but only for a user with no attempt after the gap, and it counts those deliveries |
| `package.outside` | The old one timed a file on a busy host. The server and the site now crash at no fixed point of the file, and return at once. Its stretched part still requires a failover |
| `Misread.ABlockOfZerosPasses...`, now `ZerosNeverPass...` | The old one demanded the pass that is W612. [The trade](what-no-pool-can-tell.md#a-block-of-zeros) is right, and two tests guard blocks that are nearly all zeros |
| `Heirs.ADeadNodesSitesAreTakenThoughMostServersAreDown` | The same limits. It no longer asks for a takeover of sites that are off |
| `repair_while_the_only_sites_clock_steps_back` | The same limit, on each server's first copy. The old one took a second copy for a late repair, and a late first copy still fails. Nobody has seen the new form fail, or traced why 201 blocks are now copied again |
| `PlantedBugs/skip_gaps` | **Its first seed changed,** from 4 to 112. That seed is defined as one that shows the planted bug, so no fault of the pool is hidden. The assertions are the same, but the other symptoms that came first are no longer replayed |

### The rest

| test | verdict |
| --- | --- |
| The witness | Stricter. Its excuse for an adopted ledger is gone |
| Rig-late slots in both checkers, and the fuzz player | Stricter. A delay excuses only the sites that it held up, and doubt only a place's earlier users |
| `loss.awaiting_earlier_block` | As strict. Only the headline changes, and the run still exits with 1 |
| `expect_a_page_for_the_loss`, `AllHosts.GetThePoolsTime...`, `OneSitesWord.*` | Stricter. Each has back what the section above found it to have lost |
| The tests of T2, T3, T18, T215, S566, S567 and W412 that lost their marks | Stricter, with the same limits |
| The searches of W415 and V713 | The same seeds. The marks of W415 and L841 now name their symptoms |
| `two_servers_crash_and_are_retired_*` | The old one demanded W412's needless page. Its play must now raise none, and the new one is due a page |
| `revoking_a_dus_site_shuts_its_host_out` | The old one gave that host the master key, so no fix could pass it. The new one asks for more |
| `revoked_site_that_is_removed_*`, and the three places that adopt an empty ledger | As strict. Each takes one more step to reach the same state |
| `Runs.AFullLedgerForgets...` | The old load demanded W1302. The assertions are the same, and a new test allows that load no repeat |
| `Latch.NothingIsSent...`, `APduThatBreaksARule...`, `Assembly.ASiteWithNoPool...`, `ScrapesARun...`, `count_ends`, and two waits | As strict. Each tells an unanswered attempt from a server's refusal |
| `Assembly.ASiteWithNoPool...`, changed again | As strict as it first was. Only attempts within a plan's lead of the crash may be missed |
| `Serving.AStopSeals...` | As strict. It passes over only the new word that a site is stopping, and requires that too |
| `upper_node_restarts_while_the_store_is_away` | Stricter. The old one could match the first life's log |
| The random changes pass `--undo`, and a removed cell's ends are waited for | As strict. Another test requires the refusal without `--undo` |
| The others | They follow changed interfaces, or were only formatted |

## The changes since 7943a807

A model that wrote none of them read these, up to 360c231b. It built and ran nothing, so its figures come from reading.

| test | verdict |
| --- | --- |
| `OwnMac.OnlyUplinkSlotsTakeAPdu...` | **Looser, and the old one was not wrong.** It allows 290 slots again, since 210 failed. The site looks at blocks every 16 uplink slots, which is 80 slots under `DDDSU`. So it gives up after 230 here, and after as many as 275, where the documents and [H1200](bugs/H1200-patience-counts-only-uplink-slots.md) say 200. The test still catches H1200's 1,000, and an early give-up |
| `Pool.start_adopting` | Stricter. The old wait was wrong: with shared storage it could end before any ledger was judged ([C1401](bugs/C1401-harness-takes-a-read-store-for-a-turn.md)). The new one ends at the first site held, so it could still miss another site's stale ledger |
| `EveryKind.NarrowSamplesCostTheMargin` | Stricter. The old one demanded V1351 of the tunable decoder. The new one also requires a pass at 9 bits |
| `Tunable.EveryBlockFitsFromTheStatedWidth` | As strict about the fit: the same sizes and width, byte for byte. It no longer runs the decoder, whose pass rested on V1351. `EveryWidthCarriesABlock` still decodes at that width |
| `uplink_surge_leaves_another_sites_downlink_on_the_air` | The same load and limits. It shares its body with a new, marked test of T1305 |
| `settled_end_is_final_beside_a_cloned_site_and_a_cloned_server` | Stricter. It has lost W1005's mark, and plays the same schedule |

## The changes since 360c231b

A model that wrote none of them read a8d70353, a2936ff2, and those from 293dc20d up to 6b12756a. It built nothing and ran no test. Since 293dc20d, neither checker nor the search has changed, and no limit has grown.

### Looser, to fit a fix

None of the old tests was wrong. Each change follows a cost that the changelog records.

| test | verdict |
| --- | --- |
| `Misread.ABlockPassesThoughItsCrcAndItsLastCodeBlockAreZeros` | **Its workload moved.** A lone code block now gets a second redundancy version. By reading, such a block never passes for a MAC that sends only version 0. Blocks with the pool's own check keep the old demand, at one size |
| `Cells.ReadTheSameHoweverTheyWereSaved` | **Its input moved** from Windows-1252 to UTF-8. The `region.csv` that 0.7.0 shipped is now refused until it is converted. A new test requires that refusal |
| `test_du.py` and `test_du_keys.py` | **Their pools moved** to `pool.dus` and an etcd with users. The assertions are the same. A DU on its own host that follows 0.7.0's manual no longer starts. The new refusal is tested only with a store that answers, and takes any error of the store for a lack of rights |
| `Runs.ARebootedSitesNewUsersDoNotWaitForItsOldOnes` | **Its timing moved** by the 10 ms of [the inquiry](inquiry.md). The assertions that give it its name come before that wait |

### The rest

| test | verdict |
| --- | --- |
| The audit's count of `held_back` | As strict. It now counts as the site and the other checker do. An unanswered attempt is still late |
| `ScrapesARunAndAgreesWithItsReport` | As strict. The old equalities were wrong once an attempt went unanswered. The new ones are exact, and imply the old sum of causes |
| Each fault test's own `/dev/shm` | As strict. It removes only what another play left. All hosts of one test still share it |
| Four `sim-admit-*-refuses-little` cases and `OneHost.ASurgeHasTheTime...`, deleted | Stricter. Their unmarked originals have the same seeds and loads, and 0.7.0's limits again |
| `OwnMac.OnlyItsOwnCarriersUplinkSlots...` | It is 0.7.0's test, line for line. The opposite demand stays as a marked test, and H1200 is open again. The two can never both pass |
| `PlantedBugs/skip_gaps` | As strict about the planted bug: the same seed and limits, and a symptom that is its direct effect. Only a unit test of the checker now shows the old symptom |
| `machine_that_may_pause_airs_at_most_one_old_slot`, merged | Stricter in a virtual machine, since it needs no setting. On x86 with no hypervisor it now skips |
| Two `CatchingUp` tests that adopt their backup | As strict. The old ones rested on W463. The first also requires the refusal |
| `Runs.ABackupFromWithinOneRunIsStaleAfterHalfAMinute`, deleted | The old one was wrong, since it demanded the refusal of a ledger that lacked nothing. `Backup.*` and a marked fault test replace it |
| `takeover_that_waits_for_a_locked_log_says_so` | As strict. The old one rested on H461. One lock has its own test, which has lost its mark and is now judged in full |
| `SealTest.TheTagIsAsDocumented`, and the faulty peer's seal | As strict. They follow the new tag, and still compute it with OpenSSL |
| The tests of H461, H1059, H1150, H1420, L841, L1003, L1004, L1421, S567, S1100, T2, T18, T1201, T1305, V1357, W415 and W463 that lost their marks | Stricter, with the same seeds and limits. L1003's replays one seed, which any change of timing could make pass, but a unit test has its cause |
| `LinkFall.NoLaterSlotIsLate...` | Stricter. It plays 200 seeds for 40, and keeps its mark |
| `Runs.AFreshOneSays...`, `FaultyDu.*`, the played pool, the lists of keys and the etcd harness | They follow changed interfaces, and are as strict |
| `site_pauses_long_after_two_servers_died` | **It lost its mark, and now watches for 1.6 s in place of 2.5.** That still exceeds the second after which a doubt pages |
| Three tests of the page for a site's pause | They went with that fix, which was undone. One stays, marked as L842, and two are deleted |

## Two changes to the simulator's tests

Under ThreadSanitizer on an overloaded machine, T4's marked test reached CTest's limit of 600 s, and another test of the simulator took 596 s. The first now searches its 200 seeds from 52, which shows the bug. The suite's limit, which only guards against a hang, is now that of the search's suite. No assertion changed.

A second model read both. The first still needs one of 200 seeds to show the bug, but a fix must now pass seeds 52 to 251, and not 1 to 200. The second judges nothing of the pool.

## Four loosened tests, made strict again

A model that had loosened none of them restored each one's demands, and ran it on dcb76a93. All but the last row are simulated.

| test | with its old demands | now |
| --- | --- | --- |
| `server.TwoStandbys` | With three wide sites, 26 of 120 blocks are refused. The standby with more time is still preferred | The old test is back beside the lighter one. Its demand for no refusal is marked as [T2400](bugs/T2400-refusals-beside-idle-cores.md) |
| `sim-loss-given-up-by-a-later-run` | 5 blocks come in doubt, where none may | It has that demand, marked as [W2401](bugs/W2401-given-up-block-comes-in-doubt.md). It also plays two more seeds, so that a change of timing does not hide the bug |
| `custody.ReplacementSearch` | It passes on 600 seeds | Strict again: no number is acknowledged twice, each lost block has a gap, and the page gets no extra time |
| `custody.Replacement.*` | All four old tests fail, since the stage's servers have no store, and fencing now rests on it | They are `custody.Fencing.*`, whose servers follow a store, and pass. Three things differ. The old users get 150 ms to end, not 40, since the manual has the upper node wait 100 ms for a silent domain. A replacement is recorded by the store, not by a second domain. The site's stop is left to the fault tests, since the stage has no follower to stop it |
| `drained_sites_reboot_during_an_upgrade` | With its spools left, it failed in all 19 plays that had a spool, and passed in the 5 that had none | Unchanged, since the old test was wrong. It put 0.6.0's cursors beside spools that name runs, which no release leaves. A real 0.6.0 with freed blocks in its spools was upgraded three times, and no block came again. In CI, `upper.Runs.NoCopyBelowADrainedSitesImportedCursorsComesAgain` has that case |

## The changes since dcb76a93

Each was judged by a model that had not written it, by reading.

| test | verdict |
| --- | --- |
| `membership.PoolCommand.GrowsUnderLoadBy...` | Looser, and the old one was not wrong. It waits between a drain and a crash. The demand that it gave up is a marked test of [H2307](bugs/H2307-crash-just-after-a-drain-needs-the-store.md) |
| `faults.joined_spare_restarts_while_the_map_is_away` | It is unchanged, but marked, since L2410's fix brought [H2003](bugs/H2003-new-server-waits-for-the-store.md). The test that must pass in its place is looser |
| The tests of `adopt` that now give `--empty` | As strict |
| The pools that tests start by hand, with smaller spools | As strict |
| `operate.Guards.AStaleStateIsReplaced...` | As strict, together with `faults.start_with_wrong_sizes_keeps_the_last_copies`. The old one demanded O2600 |
| The tests of hours with merged cells | Every refusal is kept. Three demands to accept an ambiguous table are gone, which were W2801 |

## The changes since 0.7.1

This is a second model's verdict. It wrote none of the changes, and read every test that differs from c7d5c6e6. It also searched the unchanged fault tests for ones that lost their subject when their pools got etcd. It played only the tests that it repaired.

### Weaker, and made strict again

| test | what it had lost | now |
| --- | --- | --- |
| `faults.old_master_lets_no_revoked_key_back_in_without_a_store` | Its pool had got etcd, which told each node of the revocation | The nodes are cut from etcd, and each must refuse the key there |
| `faults.site_is_not_taken_for_new_while_its_holders_are_silent` | The store kept the site's turn, so nothing could take the site for new | etcd is emptied too, and the operator gives `init` |
| Three tests of `test_loud_losses.py` that destroy the upper node | They now adopt the empty ledger, which pages by itself | `faults.pool_is_created_anew_beside_servers_that_remember_its_blocks` makes the node find the loss |
| `faults.run_is_checked_after_a_start_with_too_many_users`, and `too_few` | The start with the wrong size only waited for `init` | It gets that command |

### Weaker

| test | verdict |
| --- | --- |
| The search's fixed ranges of seeds | A tenth of those seeds now have `ack_after: disk` and a sound spool, where they had a bad one or none. A spool can hide the loss of a last copy. That has been put back: those ranges are played without the draw, and a further one with it |
| `LinkQueue.IsNotMadeByOneOfAPoolsTwoSitesWhosePortsAreLimited` | The faulty site's packets never enter the honest one's queue, so no flood is played. It shows only that false reports harm nobody who has a link of its own. The old demand, on a link with no limits, is given up with the assumption, although a probe might have met it |
| The two tests of a machine that is paused with all its clocks | They no longer limit the old slots that the site hands over. That none airs follows from the test's own radio. They do hold the pool to right numbers, counted refusals and, in the first, a downlink that returns. Only the deleted round trip would restore the limit of one |
| `faults.host_that_never_reached_the_store_returns_as_a_new_one` | It demands the opposite of the test that it replaces, which 0.7.1 passed. It is stricter about ACKs. [The argument](what-no-pool-can-tell.md#a-host-that-never-reached-the-store) shows that only one of two histories can have its answer |
| `SmallPool.ASiteThatWillNotMoveIsNamed...` and `DeclaredHeirs.*` | Each gives up a demand for progress that rested on a timeout or a guess. They demand it after the operator's word |
| `pool.allow`, which leaves out waits for a CPU | On a busy host it lasts up to five times as long. That is as strict where it gives a bug time to show. Four tests use it as a deadline: `site_that_crashes_just_after_a_drain_needs_no_store`, `spare_is_ready_only_once_it_serves_without_the_map`, `server_stops_while_its_history_does_not_sync` and one in `test_wrong_sizes.py`. Those are as strict only on a host with free CPUs |
| `test_stale_map.py` | Its upper node is now cut from etcd, so it takes no turn while its map is stale. Before, it took them in a store of its own, which is now refused |
| The harness's `accept` | It adds `--powered-off` nearly always, so few tests would show a needless refusal |

### The rest

| test | verdict |
| --- | --- |
| The stretched fault tests, `package.outside`, the slowed page and `DamagedAndMisrouted...` | As strict in air time, with the same loads, seeds and limits. Their patience in wall time is unchanged, and so shorter in air time |
| `RuntimeTest.AServersLongTurnDoesNotLookLikeSilence` | As strict about its bug. The limit is still a fiftieth of the turn |
| `test_own_word.py` | It demands a ticket where two marked tests demanded a page, as the argument allows. It adds that nothing is lost or paged in history A, and no ticket beside sound servers |
| `Search.AnAcceptCoversNoLaterAckOfAReplacedPool` | As strict. It passes only if the `accept` is refused |
| `test_first_start.py` and `all_disks_are_lost_together_with_the_store` | Stricter. A wiped pool may not serve at any age |
| `blackout_of_every_host_loses_nothing` | As strict, with `ack_after: disk`. Its twin holds the default to a named loss |
| `OwnMac.*`, `While/LeftOut.*` and the fault tests' MAC | Stricter. The deleted ones tested the guessing, and their situations are kept for a MAC that answers |
| The tests of the ledger's bound, `GiveUp.*` and `BigSite.*` | Stricter. The one that went tested the deleted forgetting |
| The four tests that read `earlier_blocks` | As strict. The marked one demanded a number that nobody can know |
| The tests of keys, joined spares, drains and `both_holders_are_replaced_and_return...` | As strict or stricter. They wait for states in place of times, and two looser forms are gone |
| `map_commands_are_given_on_different_hosts` | Stricter. Both commands must be refused |
| `Backup.PagesOnceASilentServerAnswers...` | As strict. The old one rested on W463 |
| `crash-in-a-wide-surge.yaml`, with another seed | As strict. It is marked, and must show T2, which its old seed no longer does |
| The tests of sizing, `ru.Paused.*`, `ManyUsers.BlocksThatAreCut...`, `TurnsTest.*` and the moved ones | They follow mended answers, deleted mechanisms or changed interfaces |
| The checkers | None has a new excuse. The search's judge has one fewer with `ack_after: disk`. The harness drops only a record that a SIGKILL has cut short |

### After that verdict

| test | change |
| --- | --- |
| `mutated_traffic.*/site`, in `fuzz/player.h` | After its last stall a site may have each slot open that has not begun, and not only the newest, since it now sends those plans. The count is still exact. A second model read this, and found it as strict |
| `PlantedBugs/confirm_unsynced` | Its search starts at seed 492. With that bug the inquiry now mostly refuses the ledger, so its own symptom came in 1 of 600 schedules, and in 7 of 120 before. The demand is the same |
| `faults.site_with_a_congested_link_blames_no_server` | Stretched three times as far, with the link's rate and the wait scaled to match |
| `operate.Guards.MetricsGiveTheVersion...`, `clock_steps.*`, `launch.RunTest.NodesStartedByHand...` | They give the command in the store's folder, or give `pool init` |

## The changes since e7662d50

A second model, which wrote none of these changes, read them. It found the checkers no kinder, and the tests as strict or stricter but for the objections below.

### Objections

| test | objection | now |
| --- | --- | --- |
| `Search.ACrashInASurgeOfSlowBlocks...`, marked as T2 | It moved 56 seeds on, so its old 24 seeds, which now pass, went unplayed | `ACrashAmongSlowBlocks.*` demands that the first 8 pass. **The other 16 stay unplayed in CI**, since a seed takes about 7 CPU-seconds. All 24 passed once by hand |
| Both `Runs.GiveSilenceIf...`, deleted with the U-plane headers in a run | Nothing showed that an authentic but malformed run is refused | `SealedRun.*` tries short bytes, extra bytes and every width |
| `WireTest.ADeadServerSwallows...`, deleted with `Ring::set_connected` | No unit test had a server without a link | It is back as a test of `WireSide` |
| `WireSide.ThreadsThatFillOneRing...`, new | A lost frame made it hang | It fails after the usual patience |
| `sim-admit-bystanders-through-a-crash`, new | Its two seeds meet 8%, but one of six gave 8.2% | The file says so |
| `sim-admit-cores-win-back-the-link`, new | It skipped seed 1 without a reason | It plays it |
| The older cases of overloads and surges | Lower prices lighten them, and few demanded a refusal | See below |

### Whether the overloads are still overloads

Each such case was simulated on one seed with 0.7.1 and with 56c3924f. In 39 of them the share of refused PRBs is within 9 points of 0.7.1's, since a deep overload stays one. Two of those demanded refusals already. The other 37 now demand a little over half of what they showed, on every seed that they play. `sim-admit-downlink-floods-switch` overloads only the downlink, so its demand is for blank slots.

Two cases had ceased to be overloads. Their cores are now slowed, they demand refusals, and they keep all their old limits.

| case | PRBs refused in the surge by 0.7.1 | with the new prices | slowed |
| --- | --- | --- | --- |
| `sim-server-stadium-wide-link` | 7.0% | 0.4% | 7.3% at a slowdown of 1.7 |
| `sim-server-surge-default-servers` | 10.4% | 0.01% | 16.1% at 1.5, where 1.3 refuses almost nothing |

In 0.7.1 their refusals began at the link and the ports, and they now begin at the cores.

### The rest

| test | change |
| --- | --- |
| `UpgradeOfState.TheOnlyCopies...`, `UpgradeOfCursors.*` | They wait until the sites have joined and have no unsafe user, before they stop the pool. A site that is stopped sooner rightly exits with 1. The assertions are the same |
| `Search.ACrashInAWideSurge...` | It lost T2's mark, and plays the same 24 seeds in six tests. Why they pass was not traced |
| `sim-admit-thin-ports-two-antennas`, marked as T18 | It keeps seeds 1 to 60 and adds 98, the only one of 180 that shows the bug |
| `EveryAcknowledgedBlock...` in `growth_test.cpp` | Its fake store now ends at the last version, where it stayed at a drawn one. No assertion changed |
| `Gmac.IsAesGcmWithNothingToEncrypt` | It is split in two, and tries 6,000 more lengths and alignments |
| `phy.Tracker.*`, `server.ThirdCopy`, the decoder's `GivesTheSameAnswerOnEveryTarget...` | They try more: 12 receivers for 8, equalised layers, and wide blocks |
| `inventory_test.cpp` | It no longer demands that two uplink layers are refused with `radio.combining: radio`, which now carries them |
| `test_scenario_keys.py` | It leaves `fronthaul.driver` to a live test, since a simulation has no driver |
| `rig_explains_blank` and `rig_explains_miss` in the checker | They follow the new windows, and excuse no more |
| The tests of submissions, framing, captures, kept samples, spools and faulty sites | They follow changed interfaces, with the same demands |

## The changes since 0.8.0

A second model, which wrote none of these changes, read every removed or changed line of the tests, harnesses and checkers since b65b3a49. It ran the four tests that it tightened, and judged the others by reading.

| test | verdict | why, and what was done |
| --- | --- | --- |
| `RandomSchedules.DropNothingWhenNodesAreRestored...` | Less strict, and tightened | One seed in eight now tells a new story, which displaced 50 of the 300 schedules. The test plays 60 more seeds, of which 53 are of the old kind. **The displaced schedules themselves stay unplayed**, and so does an eighth of the old ones in every search of that family |
| The audit's `forgot_without_reboot` (V8003) | Less strict, and tightened | The old rule wrongly blamed a site that missed slot 0. But the new one excused any node's first such line, and a stray `lost_packet` too. It now excuses only a site's `forgot`, and a test of the rules shows that |
| `faults.failing_disk_of_one_of_two_holders...` (C8005) | Stricter for new blocks, less strict for old ones, and tightened | The old demand was wrong. But for a block from before the fault, the new test took the server's word that it had synced it. The failing server may now record no block as held during the second 50 refusals, in which the old test allowed no ACK |
| `Carriers.AreDeafOnceSeveral...` (W8403) | Less strict with cause, and tightened | Its old input was the bug's. But no test was left in which a device that had passed one block counts as silent. `AreDeafIfSeveralDevicesThatHavePassedOnce...` is that test, and of the six `Carriers` tests only it fails when that rule is taken out |
| `audit.drill` (C8002) | Less strict, with cause | The old drill could destroy a block's last copy, which no promise covers. It now waits up to 60 s between episodes, which is 3 s of air time. So a slow recovery passes, and no blow of the next episode meets orphans. The sites also stop before the pool comes to rest, so a block that only a site's stop sets free would pass. The fault tests' `judge` and the searched disasters remain for those |
| The steady clock, in fault tests and further live tests | As strict on a quiet host | No limit, load or seed changed. The tests no longer meet the host's stalls, or a race that needs three CPUs. A release plays stalls only on the fault tests that `no_page.py` lists, so `audit.drill`, `docs.*` and `package.*` meet none. A server's wait for its doorbell is a relative futex, which keeps the host's time, so under stalls a missed ring seems shorter |
| `Growth.NorDoesACrash...` (W8100) | The old demand was the bug | No ledger can list 30 confirmed copies in three entries. The limit stays for users with no copy. The new test has the old copies and the other two demands, and limits the growth |
| `Guards.AStaleState...` (O2007) | The old demand was the bug | A site with no ACK has no copy to lose. One with an ACK is still refused, and a file in use is still not replaced |
| `faults.units_wait_for_the_mounts...` (O8310) | The old demand was the bug | The unit must still wait for the spool's mount. A server now starts if that mount fails, which `spool_disks_are_mounted_late` plays. Both tests of the unit only read its text |
| `Surge.IsMeasuredOverItsOwnWindow` (W8506) | The old demand was the bug | The ratio is still exact, and the other figures are as before. It now comes from the scenario, so it no longer shows that a surge was played. No case had used it for that |
| `UpgradeOfCursors.*` (C8000) | As strict | All clocks move by one amount, and the assertions are the same |
| `Upgrade.AConfiguredFolderCarriesTraffic` (C8001) | As strict about the upgrade | It also demands a slot of each site. It has lost a chance limit of 1.2 s on the start, and runs the release's scenario with another duration. The stop of every pool by hand now waits until each node catches the signal |
| `test::eventually` | Stricter | It also ends by the clock |
| The search's verdict | Stricter | It also fails a sound ledger that is said to have gone back, and excuses nothing new |
| Marked fault tests (C14) | Stricter | They must show their bugs. A broken harness is not played again, and nor is any unmarked test |
| `faults.site_beside_its_upper_node_serves...` | Stricter | It has lost its mark and is judged. It waits for service with the usual patience, where it had 1 s of air time |
| `faults.synced_blocks_of_a_drained_site...` (H8307) | As strict | It needs delivered blocks in a spool, which a clean stop now removes. So it kills the servers, and still demands that they read such blocks back and free them |
| The two tests that wait for a file to be 5 s newer | As strict | They wait 5 s, and then for the next write |
| The tests of runs, turns, heirs and key records, and the model | As strict | They follow changed interfaces, or only add cases |

## Seeds of two open bugs in 0.8.1

The fixes of 0.8.1 change the size and timing of messages, which changes the seeds on which two open bugs show. Neither bug was mended, and neither test could be kept as it was. A model measured both bugs on both releases, in simulation.

| Bug | Late in 0.8.0 | Late in 0.8.1 | The change |
| --- | --- | --- | --- |
| T18, `sim-admit-thin-ports-two-antennas` | Seed 98 of 300 | Seed 125 of 300 | The marked case also plays seed 125, and keeps all that it had |
| T2, the surge of slow blocks | Seed 31 of 56 | Seeds 6 and 25 of 56 | **Seed 6 had to hold, and now shows the bug.** It has moved to the marked test, which began at seed 56. `ACrashAmongSlowBlocks` demands ten seeds where it demanded eight |

A second model found T18's change as strict, and **T2's less strict**, since the added seeds do not replace seed 6. That seed was not traced. One failure in 56 against two cannot show that T2 has got worse, nor rule that out.

`faults.revocation_from_an_older_copy_of_the_keys_undoes_none` needs a `master` that lacks a revocation, which the fix of O8701 prevents while the store answers. So its second `revoke` now runs with etcd stopped and the folder's record removed. Its assertions are unchanged.
