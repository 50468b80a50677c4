"""A loss that the documents allow is still a gap or an unsettled end, a log line and a page."""

from harness import FaultTest, Pool, now
from harness.pool import ALARMS


class LoudLosses(FaultTest):
    def expect_alarms(self, pool: Pool) -> None:
        self.assertNotEqual(pool.judge(named_loss_from=0).missing(), [])
        pool.expect("a log line", lambda: " critical " in pool.upper.log())
        self.assertNotEqual(pool.pages(ALARMS), [])

    def test_power_fails_under_users_that_the_upper_node_never_heard(self) -> None:
        pool = self.serving(Pool(settings={"spool.mb": "off"}))
        pool.quiet()
        since = now()
        pool.site.turn(leave=1)
        pool.until("the users leave", lambda: pool.site.count("ue_ended", since=since) >= 4)
        pool.quiet()
        pool.allow(0.05)
        pool.until_synced()
        pool.power_off(pool.upper)
        pool.site.turn(load=0.3)
        pool.serve()
        pool.power_off(*pool.nodes)
        pool.start(pool.upper, pool.site)
        pool.allow(0.05)
        pool.start()
        self.expect_alarms(pool)

    def lose_the_next_blocks(self, pool: Pool) -> None:
        pool.allow(0.05)
        pool.until_synced()
        pool.power_off(pool.upper)
        pool.site.turn(load=0.3)
        pool.serve()
        pool.power_off(pool.site)
        pool.destroy(*pool.servers)

    def test_first_blocks_of_a_site_are_lost(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(load=0)
        pool.start()
        pool.until("it joins", lambda: pool.site.count("air") > 100 and not pool.site.metric("joining"))
        self.lose_the_next_blocks(pool)
        pool.start()
        self.expect_alarms(pool)

    def test_program_is_told_of_a_loss_when_its_run_ends(self) -> None:
        pool = self.serving(Pool())
        pool.stop(pool.upper)
        self.assertEqual(pool.upper.count("loss"), 0)
        pool.start()
        pool.until("it has its turn", lambda: not pool.upper.metric("awaits_turn"))
        self.lose_the_next_blocks(pool)
        pool.start()
        pool.until("it pages", pool.pages)
        pool.stop(pool.site)
        pool.stop(pool.upper)
        self.assertEqual(pool.upper.count("loss"), 1)

    def test_upper_node_loses_power_before_it_has_synced_a_sites_first_run(self) -> None:
        pool = self.use(Pool())
        pool.start(*pool.servers, pool.upper)
        pool.until("it has its turn", lambda: not pool.upper.metric("awaits_turn"))
        pool.upper.turn(sync_slots=0)
        pool.until("syncs stall", pool.upper.has_turned)
        pool.start()
        pool.allow_service(0.3)
        pool.power_off(pool.upper, pool.site)
        pool.destroy(*pool.servers)
        pool.upper.turn(sync_slots=4)
        pool.start()
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_first_blocks_of_new_users_are_lost_and_their_site_is_removed(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.quiet()
        since = now()
        pool.site.turn(leave=1)
        pool.until("the users leave", lambda: pool.site.count("ue_ended", since=since) >= 4)
        pool.quiet()
        self.lose_the_next_blocks(pool)
        pool.command("remove", pool.site, "--force")
        pool.start(*pool.servers, pool.upper)
        self.expect_alarms(pool)

    def test_all_disks_are_lost_and_two_servers_start_late(self) -> None:
        # With the store lost too, this would be a new pool in every bit.
        pool = self.serving(Pool(servers=4, etcd=True))
        pool.leave_blocks_waiting()
        pool.destroy(*pool.nodes)
        pool.site.turn(load=0.3)
        self.assertTrue(pool.start_adopting())
        pool.start(*pool.servers[2:], pool.site)
        pool.serve(200)
        pool.start()
        pool.expect("the loss raises an alarm", pool.alarms)

    def test_upper_node_crashes_before_it_logs_a_loss(self) -> None:
        pool = self.serving(Pool())
        pool.serve(200)
        pool.destroy(pool.site, pool.upper)
        pool.start(pool.site)
        pool.start_adopting()
        upper = pool.upper
        pool.until("it counts the loss", lambda: any(map(upper.metrics().get, ALARMS)))
        pool.until_synced()
        pool.kill(upper)
        # Whether or not it had logged that, which it does only once a second.
        before = upper.log().count(" critical ")
        pool.start()
        pool.expect("a log line", lambda: upper.log().count(" critical ") > before)

    def test_application_loses_its_disk_as_its_site_reboots(self) -> None:
        pool = self.serving(Pool())
        pool.serve(200)
        pool.destroy(pool.site, pool.upper)
        pool.start(pool.site)
        pool.start_adopting()
        self.expect_alarms(pool)

    def test_pool_is_created_anew_beside_servers_that_remember_its_blocks(self) -> None:
        """No `adopt` raises the page here, so the node has to find the loss itself."""
        pool = self.serving(Pool())
        assert pool.etcd
        pool.serve(200)
        pool.destroy(pool.site, pool.upper)
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.start()
        pool.command("init", "--wait", int(pool.patience_s))
        self.expect_alarms(pool)

    def test_upper_node_in_a_new_folder_calls_no_delivered_block_lost(self) -> None:
        pool = self.serving(Pool())
        pool.serve(200)
        pool.until_synced()
        pool.destroy(pool.upper)
        since = now()
        pool.serve()
        pool.start_adopting()
        pool.expect("it counts the earlier blocks", lambda: pool.upper.metric("earlier_blocks_total") >= 200)
        pool.expect_service()
        ledger = pool.judge(named_loss_from=0)
        self.assertEqual([ack for ack in ledger.missing() if ack.time > since], [])
        self.assertEqual(pool.pages(ALARMS), ["upper-0: ledgers_behind is 1"])
        pool.expect("the log blames the ledger", lambda: "ranpool pool accept" in pool.upper.log())
        pool.accept()
        pool.expect("the page clears", lambda: not pool.pages(ALARMS))

    def test_counts_begin_anew_at_a_reboot_and_not_at_a_restart(self) -> None:
        pool = self.use(Pool())
        began = []
        for end in pool.kill, pool.power_off, pool.kill:
            pool.start(pool.upper)
            pool.until("it runs", pool.upper.metrics)
            began.append(pool.upper.metric("counting_since_seconds"))
            end(pool.upper)
        self.assertEqual(began[0], began[1])
        self.assertNotEqual(began[1], began[2])

    def test_drained_holders_are_called_back_while_the_upper_node_is_away_and_then_lost(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        pool.upper.turn(sync_slots=0)
        pool.serve(20)
        holders = sorted(pool.servers, key=lambda server: -server.metric("held_blocks"))[:2]
        pool.upper.turn(sync_slots=4)
        pool.quiet()
        pool.settle()
        pool.until_synced()
        # The site never hears of a roll without the holders.
        heal = pool.cut([pool.site], [pool.upper])
        pool.drain(*holders)
        pool.until_map_is_read(pool.upper)
        pool.allow(0.2)
        pool.power_off(pool.upper)
        heal()
        pool.add(*holders)
        pool.until_map_is_read(*pool.servers)
        pool.allow(0.2)
        pool.site.turn(load=0.1)
        pool.serve(50)
        pool.power_off(pool.site)
        pool.destroy(*holders)
        pool.command("remove", *holders, "--force")
        pool.start(pool.upper, pool.site)
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.judge(named_loss_from=0)
