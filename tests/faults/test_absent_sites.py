"""A site that was drained or removed needs nothing more of any server, and keeps nothing on one."""

from harness import FaultTest, Pool, open_bug


def restart_pool_without_a_removed_site(pool: Pool) -> None:
    """Then a server is drained and stopped."""
    gone = pool.sites[1]
    pool.drain(gone)
    pool.command("remove", gone)
    pool.until("its users end", lambda: pool.upper.count("end") >= 4)
    pool.stop(gone)
    others = pool.running()
    pool.stop(*others)
    pool.start(*others)
    pool.serve()
    pool.drain(pool.servers[2])
    pool.stop(pool.servers[2])


class AbsentSites(FaultTest):
    def test_removed_site_waits_for_no_server(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        restart_pool_without_a_removed_site(pool)
        pool.stop(pool.upper)
        pool.start(pool.upper)
        pool.serve()
        pool.expect("no user waits", lambda: not pool.upper.metric("orphaned_users"))
        pool.allow(1.1, pool.alarms)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    @open_bug("H1904")
    def test_spooled_blocks_come_after_a_blackout_while_their_site_stays_off(self) -> None:
        pool = self.serving(Pool())
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, *pool.servers)
        pool.start(*pool.servers, pool.upper)
        pool.until("it has its turn", lambda: pool.upper.metric("sites_held"))
        have_come = pool.allow(0.5, lambda: not pool.ledger().missing())
        pool.start(pool.site)
        pool.until("they come once the site runs", lambda: not pool.ledger().missing())
        self.assertTrue(have_come, "they waited for their site")

    def test_removed_site_is_added_again_beside_a_drained_server(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        restart_pool_without_a_removed_site(pool)
        site = pool.sites[1]
        pool.power_off(site)
        pool.add(site)
        pool.start(site)
        pool.expect_service(50, site)
        self.assertEqual(pool.judge().unsettled_ends(), [])

    def test_synced_blocks_of_a_drained_site_that_is_off_are_freed(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        pool.leave_blocks_waiting()
        pool.start()
        pool.drain(*pool.sites)
        pool.until("all is synced", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.stop(*pool.sites, pool.upper)
        # A clean stop would remove those blocks from the spools.
        pool.kill(*pool.servers)
        pool.start(*pool.servers)
        pool.until(
            "they read old blocks back",
            lambda: sum(s.metric("spool_restored_blocks_total") for s in pool.servers),
        )
        pool.start(pool.upper, pool.site)
        pool.expect(
            "they free them", lambda: not any(server.metric("held_blocks") for server in pool.servers)
        )
        pool.judge()

    def test_drained_sites_reboot_during_an_upgrade(self) -> None:
        pool = self.serving(Pool(sites=2, one_host=True))
        pool.drain(*pool.sites)
        pool.until("all is freed", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        # What a release with no ledgers leaves. Its spools name no run, but these may: a freed block stays in
        # its file until that is written over.
        for file in pool.servers[0].spool.rglob("*.spool"):
            file.unlink()
        pool.upper.ledgers.write_text(pool.upper.as_cursors())
        (pool.folder / "pool-turns.json").unlink()
        pool.start()
        pool.add(*pool.sites)
        pool.expect_service()
        pool.expect("the old users end", lambda: pool.upper.count("end") >= 8)
        pool.allow(1.1, pool.alarms)
        self.assertEqual(pool.judge().unsettled_ends(), [])
