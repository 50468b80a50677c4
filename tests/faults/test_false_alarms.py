"""Nothing is wrongly called lost, and it pages only once a site and two failure domains have failed."""

import shutil

from harness import FaultTest, Node, Pool, now, stretched

# A doubt pages after a second.
PAGE_S = 1.1


def restart_carefully(pool: Pool, server: Node) -> None:
    """Until each block has two holders again."""
    pool.kill(server)
    pool.start(server)
    pool.allow(0.1)
    running = [server for server in pool.servers if server.is_running]
    pool.until("repair", lambda: not any(server.metric("single_copy_blocks") for server in running))
    pool.allow(0.1)


class FalseAlarms(FaultTest):
    def expect_clean_ends(self, pool: Pool) -> None:
        """The site starts after a reboot."""
        since = now()
        pool.start(*[node for node in (pool.upper, pool.site) if not node.is_running])
        pool.expect_service()
        pool.expect("the orphans end", lambda: pool.upper.count("end", since=since) >= 4)
        self.assertEqual([end for end in pool.judge().unsettled_ends() if end.time > since], [])

    def expect_a_page_that_does_not_say_lost(self, pool: Pool) -> None:
        """Where a run with a loss would look the same to the upper node."""
        pool.start(*[node for node in (pool.upper, pool.site) if not node.is_running])
        pool.expect_service()
        pool.expect("it pages", lambda: "a loss cannot be ruled out" in pool.upper.log())
        self.assertEqual(pool.alarms()[-1:], ["upper-0: runs_in_doubt is 1"])
        pool.judge(may_alarm=True)
        pool.accept()
        pool.expect("the page clears", lambda: not pool.pages())
        self.assertEqual(pool.upper.metric("lost_blocks_total"), 0)

    def test_site_and_upper_node_reboot_beside_spares(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        pool.serve(400)
        pool.power_off(pool.site, pool.upper)
        self.expect_clean_ends(pool)
        pool.expect_two_holders()
        self.assertEqual(pool.stop(pool.upper), [0])

    def test_site_and_upper_node_reboot_beside_removed_servers(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        pool.drain(*pool.servers[2:])
        pool.command("remove", *pool.servers[2:])
        pool.until_map_is_read(*pool.nodes)
        pool.serve(400)
        pool.power_off(pool.site, pool.upper)
        self.expect_clean_ends(pool)
        pool.expect_two_holders()
        self.assertEqual(pool.stop(pool.upper), [0])

    def drain_two_servers_while_a_site_is_off(self) -> Pool:
        pool = self.serving(Pool(servers=4, sites=2, etcd=True))
        pool.power_off(pool.site)
        for server in pool.servers[2:]:
            pool.drain(server)
            pool.until_map_is_read(pool.upper)
            pool.allow(0.3)
            pool.stop(server)
        return pool

    def test_two_servers_are_drained_and_stopped_while_a_site_is_off(self) -> None:
        self.expect_clean_ends(self.drain_two_servers_while_a_site_is_off())

    def test_upper_node_restarts_after_two_servers_were_removed_while_a_site_was_off(self) -> None:
        pool = self.drain_two_servers_while_a_site_is_off()
        pool.command("remove", *pool.servers[2:])
        pool.until_map_is_read(pool.upper)
        pool.allow(0.3)
        pool.stop(pool.upper)
        self.expect_clean_ends(pool)

    def retire_two_servers_unheard(self, crash_first: bool = False) -> Pool:
        pool = self.serving(Pool(servers=4, etcd=True))
        pool.power_off(pool.site)
        pool.stop(pool.upper)
        if crash_first:
            pool.power_off(*pool.servers[2:])
            pool.start(*pool.servers[2:])
            pool.until_map_is_read(*pool.servers[2:])
        for server in pool.servers[2:]:
            pool.command("drain", server)
            pool.allow(0.3)
            pool.command("remove", server)
            pool.stop(server)
        return pool

    def test_two_servers_crash_and_are_retired_while_a_site_and_its_upper_node_are_off(self) -> None:
        self.expect_a_page_that_does_not_say_lost(self.retire_two_servers_unheard(crash_first=True))

    def test_two_servers_are_retired_unheard_and_nothing_pages(self) -> None:
        self.expect_clean_ends(self.retire_two_servers_unheard())

    def test_site_is_added_beside_two_drained_and_stopped_servers(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, spare_sites=1, etcd=True))
        drained, added = pool.servers[2:], pool.sites[1]
        pool.drain(*drained)
        pool.stop(*drained)
        pool.add(added)
        pool.start(added)
        pool.expect_service(20, added)
        self.assertEqual(pool.upper.count("end"), 0)
        pool.judge()

    def test_site_with_a_ue_out_of_coverage_reboots(self) -> None:
        pool = self.use(Pool(servers=4))
        pool.site.turn(faded=0b1)
        pool.start()
        pool.serve()
        pool.power_off(pool.servers[3])
        pool.serve(400)
        pool.kill(pool.servers[0])
        pool.start(pool.servers[0])
        pool.serve(500)
        pool.power_off(pool.site)
        pool.site.turn(faded=0)
        self.expect_clean_ends(pool)

    @stretched(20)
    def test_servers_restart_in_turn_with_many_blocks_of_an_absent_site(self) -> None:
        pool = self.serving(Pool(settings={"carrier.users": 12}))
        pool.kill(pool.upper)
        pool.site.turn(load=0.6)
        pool.serve(2000)
        pool.power_off(pool.site)
        pool.start(pool.upper)
        pool.until("the upper node runs", pool.upper.metrics)
        pool.allow(0.2)
        for server in pool.servers:
            restart_carefully(pool, server)
        self.expect_clean_ends(pool)

    def test_servers_restart_in_turn_while_the_site_cannot_close_a_roll(self) -> None:
        pool = self.serving(Pool())
        pool.upper.turn(sync_slots=0)
        pool.site.turn(load=0.02)
        pool.serve(10)
        for server in pool.servers:
            restart_carefully(pool, server)
        pool.power_off(pool.site)
        pool.upper.turn(sync_slots=4)
        pool.site.turn(load=0.3)
        self.expect_clean_ends(pool)

    def test_drained_site_and_all_other_hosts_reboot(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.drain(pool.site)
        pool.until_map_is_read(*pool.nodes)
        pool.allow(0.2)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        since = now()
        pool.start()
        pool.expect("the orphans end", lambda: pool.upper.count("end", since=since) >= 4)
        pool.add(pool.site)
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_map_changes_thrice_while_a_drained_site_and_all_other_hosts_are_off(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.drain(pool.site)
        pool.until_map_is_read(*pool.nodes)
        pool.allow(0.2)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        for _ in range(2):
            pool.command("drain", pool.servers[0])
            pool.add(pool.servers[0])
        since = now()
        pool.start()
        pool.expect("the orphans end", lambda: pool.upper.count("end", since=since) >= 4)
        pool.add(pool.site)
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_spare_site_is_removed_by_force_before_its_first_start(self) -> None:
        pool = self.serving(Pool(sites=2, spare_sites=1, etcd=True))
        spare = pool.sites[1]
        pool.command("remove", spare, "--force")
        pool.until_map_is_read(pool.upper)
        pool.allow(0.2, lambda: pool.upper.count("end"))
        pool.add(spare)
        pool.start(spare)
        pool.expect_service(20, spare)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_dead_server_and_a_spare_are_removed_by_force(self) -> None:
        pool = self.serving(Pool(servers=5, spare_servers=1, etcd=True))
        dead, spare = pool.servers[3:]
        pool.serve(400)
        pool.power_off(pool.site, pool.upper, dead)
        pool.command("remove", dead, spare, "--force")
        self.expect_clean_ends(pool)

    def test_drained_site_is_removed_while_all_hosts_are_off(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        leaving = pool.sites[1]
        pool.drain(leaving)
        pool.until_map_is_read(*pool.nodes)
        pool.allow(0.2)
        pool.stop(leaving, *pool.servers, pool.upper)
        pool.power_off(leaving, *pool.servers, pool.upper)
        pool.command("remove", leaving)
        since = now()
        pool.start(*pool.servers, pool.upper)
        pool.expect("the orphans end", lambda: pool.upper.count("end", since=since) >= 4)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def stopped_with_a_new_folder_for_its_site(self) -> Pool:
        pool = self.serving(Pool())
        pool.quiet()
        pool.settle()
        pool.stop(pool.site)
        pool.stop(*pool.nodes)
        shutil.rmtree(pool.site.folder)
        pool.install(pool.site.host)
        pool.site.turn(load=0.3)
        return pool

    def expect_a_start_with_no_gap(self, pool: Pool) -> None:
        pool.start()
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_folder_of_a_site_is_installed_anew_during_a_planned_stop(self) -> None:
        self.expect_a_start_with_no_gap(self.stopped_with_a_new_folder_for_its_site())

    def test_site_with_a_new_folder_is_started_alone_and_stopped_again(self) -> None:
        pool = self.stopped_with_a_new_folder_for_its_site()
        pool.start(pool.site)
        pool.until("it runs", pool.site.metrics)
        pool.stop(pool.site)
        self.expect_a_start_with_no_gap(pool)

    def test_folders_of_a_site_and_its_upper_node_are_installed_anew_during_a_planned_stop(self) -> None:
        pool = self.stopped_with_a_new_folder_for_its_site()
        shutil.rmtree(pool.upper.folder)
        pool.install(pool.upper.host)
        self.expect_a_start_with_no_gap(pool)

    def test_spare_site_first_starts_after_a_stop_of_the_pool_beside_a_stopped_server(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, spare_sites=1, etcd=True))
        new, server = pool.sites[1], pool.servers[3]
        pool.stop(pool.site)
        pool.stop(*pool.running())
        pool.start()
        pool.serve()
        pool.drain(server)
        pool.stop(server)
        pool.add(new)
        pool.start(new)
        pool.expect_service()
        pool.start()
        pool.add(server)
        pool.allow(0.2)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_servers_restart_in_turn_beside_a_dead_site_and_a_removed_server_that_runs(self) -> None:
        pool = self.use(Pool(servers=4, etcd=True))
        # Its later blocks stay on the servers, above a hole.
        pool.site.turn(fades=0.4, load=0.8)
        pool.start()
        pool.serve(200)
        pool.power_off(pool.site)
        pool.allow(0.1)
        removed, *others = sorted(pool.servers, key=lambda server: -server.metric("held_blocks"))
        pool.drain(removed)
        pool.command("remove", removed)
        pool.until_map_is_read(*pool.running())
        pool.allow(0.1)
        for server in others[:2]:
            pool.stop(server)
            pool.start(server)
            pool.until("it is back", server.metrics)
            pool.allow(0.4)
        pool.site.turn(fades=0.05, load=0.3)
        self.expect_clean_ends(pool)

    def test_all_processes_crash_together_and_the_site_keeps_its_state(self) -> None:
        pool = self.serving(Pool())
        pool.kill(*pool.nodes)
        pool.start(pool.site, *pool.servers)
        pool.serve()
        pool.start()
        pool.until("the upper node has its turn", lambda: not pool.upper.metric("awaits_turn"))
        pool.allow(PAGE_S, pool.pages)
        pool.expect("no page stands", lambda: not pool.pages())
        pool.judge(may_alarm=True)

    def test_new_pool_starts_with_two_servers_late(self) -> None:
        pool = self.use(Pool(servers=4))
        pool.start(*pool.servers[:2], pool.upper, pool.site)
        pool.serve(200)
        pool.start()
        pool.serve(200)
        pool.allow(PAGE_S, pool.alarms)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_drained_site_is_added_while_all_hosts_are_off(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.drain(pool.site)
        pool.until_map_is_read(*pool.nodes)
        pool.allow(0.2)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        pool.add(pool.site)
        pool.start()
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_removed_site_and_all_other_hosts_reboot(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.command("remove", pool.site, "--force")
        pool.until("its users end", lambda: pool.upper.count("end") >= 4)
        pool.allow(0.2)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        pool.start()
        pool.until_map_is_read(*pool.nodes)
        pool.allow(0.2)
        pool.add(pool.site)
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_server_restarts_beside_a_dead_one_while_the_site_is_absent(self) -> None:
        pool = self.serving(Pool(servers=4))
        dead, restarted = pool.servers[:2]
        pool.quiet()
        pool.until_synced()
        pool.power_off(pool.site, dead)
        pool.allow(0.1)
        pool.kill(restarted)
        pool.start(restarted)
        pool.allow(0.1)
        pool.start()
        pool.site.turn(load=0.3)
        self.expect_a_page_that_does_not_say_lost(pool)

    def test_servers_are_restarted_promptly_in_turn_beside_a_retired_one_while_a_site_is_off(self) -> None:
        pool = self.use(Pool(servers=5, sites=2, etcd=True))
        pool.upper.turn(sync_slots=30)
        pool.start()
        pool.serve()
        pool.power_off(pool.site)
        retired = pool.servers[3]
        pool.drain(retired)
        pool.command("remove", retired)
        pool.stop(retired)
        for server in [server for server in pool.servers if server is not retired] * 2:
            pool.drain(server)
            pool.stop(server)
            pool.start(server)
            pool.add(server)
            pool.until("it serves", lambda: not server.metric("out_of_service"))  # noqa: B023
        pool.allow(PAGE_S, pool.alarms)
        self.expect_clean_ends(pool)
