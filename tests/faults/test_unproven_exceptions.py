"""Exceptions of the manual that a pool could avoid by waiting, refusing or raising the alarm."""

from harness import FaultTest, Pool
from test_upper_failover import STORAGE


class UnprovenExceptions(FaultTest):
    def test_removed_site_runs_on_with_two_removed_servers(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, etcd=True))
        side = [pool.site, *pool.servers[:2]]
        pool.cut(side, [node for node in pool.nodes if node not in side])
        pool.cut_from_etcd(*side)
        pool.command("remove", *side, "--force")
        pool.until("its users end", lambda: pool.upper.count("end"))
        self.assertFalse(pool.allow_service(0.4, 1, pool.site), "an ended user got an ACK")

    def pool_that_shares_storage(self) -> Pool:
        pool = Pool(servers=5, sites=2, uppers=2, etcd=True)
        for upper in pool.uppers:
            upper.turn(shared=STORAGE)
        pool.site.turn(load=0.05)
        pool.sites[1].turn(load=0.05)
        self.serving(pool)
        pool.until("each has its site", lambda: all(one.metric("sites_serving") == 1 for one in pool.uppers))
        return pool

    def test_page_is_accepted_for_a_site_that_is_cut_off_with_its_upper_node(self) -> None:
        self.accept_beyond_a_cut(self.pool_that_shares_storage())

    def test_page_is_accepted_for_a_site_whose_upper_node_is_cut_from_its_storage_too(self) -> None:
        pool = self.pool_that_shares_storage()
        pool.upper.may_exit = True
        pool.upper.turn(sync_slots=0)
        self.accept_beyond_a_cut(pool)

    def test_site_is_served_while_the_store_and_another_upper_node_are_away(self) -> None:
        pool = self.pool_that_shares_storage()
        pool.cut_from_etcd(*pool.nodes)
        pool.kill(pool.uppers[1])
        pool.allow(1.5)
        pool.expect_service(20, pool.site)

    def accept_beyond_a_cut(self, pool: Pool) -> None:
        first, second = pool.uppers
        side = [pool.site, *pool.servers[:2], first]
        pool.cut_from_etcd(*side)
        pool.cut(side, [node for node in pool.nodes if node not in side])
        pool.until("the other pages", lambda: second.metric("runs_in_doubt"))
        pool.accept()
        pool.until("the page clears", lambda: not second.metric("runs_in_doubt"))
        self.assertFalse(pool.allow_service(0.4, 1, pool.site), "it got an ACK after its page had cleared")

    def pause_briefly(self, pool: Pool) -> None:
        pool.pause(pool.site)
        pool.allow(0.15)
        pool.resume(pool.site)
        pool.expect_service()

    def test_whole_pool_pauses_with_no_page(self) -> None:
        pool = self.serving(Pool())
        pool.pause(*pool.nodes)
        pool.allow(0.15)
        pool.resume(*pool.nodes)
        pool.expect_service()
        pool.allow(2.5, pool.alarms)
        self.assertFalse(pool.alarms())

    def test_site_pauses_long_after_two_servers_died(self) -> None:
        pool = self.serving(Pool(servers=5, etcd=True))
        for server in pool.servers[:2]:
            pool.kill(server)
            pool.allow(0.5)
            pool.serve()
        self.pause_briefly(pool)
        pool.allow(2.5, pool.alarms)
        self.assertFalse(pool.alarms())

    def test_all_disks_are_lost_together_with_the_store(self) -> None:
        pool = self.serving(Pool())
        assert pool.etcd
        pool.leave_blocks_waiting()
        pool.destroy(*pool.nodes)
        pool.etcd.restore(None)
        pool.upper.may_exit = True
        pool.site.turn(load=0.3)
        pool.start()
        if pool.allow_service(1):
            pool.expect("the loss raises an alarm", pool.alarms)

    def test_adopt_for_a_backup_admits_no_empty_mount(self) -> None:
        pool = self.serving(Pool())
        upper, backup = pool.upper, pool.upper.ledgers.read_bytes()
        pool.serve()
        pool.stop(upper)
        upper.ledgers.write_bytes(backup)
        pool.command("adopt", on=upper, check=False)
        upper.ledgers.unlink()
        self.assertTrue(pool.start_adopting(), "it serves from an empty ledger")
