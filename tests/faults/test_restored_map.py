"""An upper node whose ledger or map is restored from a backup gives up nothing that servers hold."""

from pathlib import Path

from harness import FaultTest, Node, Pool, now
from harness.pool import ALARMS


def restore(pool: Pool, backup: bytes) -> None:
    """An emptied store has no turn to adopt."""
    pool.upper.ledgers.write_bytes(backup)
    pool.command("adopt", on=None if pool.etcd else pool.upper, check=False)


class RestoredMap(FaultTest):
    def expect_all_since(self, pool: Pool, since: float) -> None:
        """What the application had synced before then went with the restore."""
        pool.expect(
            "the later blocks come", lambda: all(ack.time <= since for ack in pool.ledger().missing())
        )
        pool.judge(named_loss_from=0)

    def test_application_is_restored_from_before_two_spares_joined(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        first, joined = pool.servers[:2], pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.drain(*first)
        pool.serve()
        pool.until_synced()
        pool.destroy(pool.upper)
        since = now()
        pool.serve()
        pool.until_spooled()
        restore(pool, backup)
        heal = pool.cut_from_etcd(pool.upper)
        pool.power_off(pool.site)
        pool.site.turn(load=0.3)
        pool.start(pool.site, pool.upper)
        pool.allow(0.3)
        heal()
        pool.expect_service()
        self.expect_all_since(pool, since)

    def restore_after_a_power_cut(
        self, pool: Pool, backup: bytes, holders: list[Node], snapshot: Path | None = None
    ) -> None:
        """The other servers have heard of the map that added the holders. Those start late.

        So does the store, unless it is restored too.
        """
        assert pool.etcd
        pool.kill(*(server for server in pool.servers if server not in holders))
        pool.serve()
        pool.until_synced()
        pool.destroy(pool.upper)
        since = now()
        pool.serve()
        pool.until_spooled()
        pool.power_off(*pool.nodes)
        version = pool.map_version()
        if snapshot:
            pool.etcd.restore(snapshot)
            pool.until("etcd answers", pool.etcd.answers)
        restore(pool, backup)
        if not snapshot:
            pool.etcd.stop()
        pool.site.turn(load=0.3)
        pool.start(*(node for node in pool.nodes if node not in holders))
        pool.allow(0.3)
        if snapshot:
            pool.add(*holders)
            pool.command("advance", version, check=False)
        else:
            pool.etcd.start()
        pool.start()
        pool.expect_service()
        self.expect_all_since(pool, since)

    def test_nodes_that_were_drained_and_stopped_stay_so_after_a_restore(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, etcd=True))
        assert pool.etcd
        off = [*pool.servers[2:], pool.sites[1]]
        pool.drain(*off)
        pool.stop(*off)
        snapshot = pool.etcd.snapshot()
        pool.drain(pool.site)
        pool.add(pool.site)
        pool.until_map_is_read(*pool.running())
        version = pool.map_version()
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        pool.command("advance", version)
        pool.expect("none is left draining", lambda: "draining" not in pool.command("status").output)
        pool.serve()
        pool.power_off(pool.site)
        pool.start(pool.site)
        pool.expect_service()
        pool.expect("its users end", lambda: not pool.upper.metric("orphaned_users"))
        pool.judge()

    def test_application_is_restored_after_a_power_cut_from_before_two_spares_joined(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        joined = pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.add(*joined)
        pool.until_map_is_read(*pool.running())
        pool.start(*joined)
        self.restore_after_a_power_cut(pool, backup, joined)

    def test_application_and_store_are_restored_after_a_power_cut_from_before_two_servers_returned(
        self,
    ) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        others, returned = pool.servers[:2], pool.servers[2:]
        pool.drain(*returned)
        pool.command("remove", *returned)
        pool.until_map_is_read(*pool.nodes)
        pool.serve(200)
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        assert pool.etcd
        snapshot = pool.etcd.snapshot()
        pool.add(*returned)
        pool.until_map_is_read(*others)
        self.restore_after_a_power_cut(pool, backup, returned, snapshot)

    def test_spares_are_added_to_an_emptied_store_one_at_a_time(self) -> None:
        pool = self.serving(Pool(servers=5, spare_servers=3, etcd=True))
        assert pool.etcd
        joined = pool.servers[2:]
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.serve()
        pool.stop(*pool.servers[:3])
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.site.turn(load=0.3)
        pool.start(pool.upper, pool.site, *pool.servers[:3])
        for server in joined:
            pool.command("add", f"{server.name}={server.address}")
            pool.allow(0.3)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True, may_be_late=True)

    def test_store_is_restored_from_before_removed_servers_were_added_again(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        assert pool.etcd
        others, holders = pool.servers[:2], pool.servers[2:]
        pool.drain(*holders)
        pool.command("remove", *holders)
        pool.until_map_is_read(*pool.nodes)
        snapshot = pool.etcd.snapshot()
        pool.add(*holders)
        pool.until_map_is_read(*pool.nodes)
        pool.stop(*others)
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        pool.site.turn(load=0.3)
        pool.start(pool.upper, pool.site, *others)
        # The first command reaches the known version, while the store still has the earlier removal.
        pool.command("drain", pool.site)
        pool.add(pool.site)
        pool.allow(0.3, lambda: pool.upper.count("end"))
        pool.add(*holders)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True, may_be_late=True)

    def test_spares_are_added_to_an_emptied_store_one_at_a_time_beside_a_restored_application(self) -> None:
        pool = self.serving(Pool(servers=5, spare_servers=3, etcd=True))
        assert pool.etcd
        joined = pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.serve()
        pool.allow(0.15)
        pool.stop(*pool.servers[:3])
        pool.serve()
        pool.until_synced()
        pool.kill(pool.upper)
        since = now()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        restore(pool, backup)
        pool.site.turn(load=0.3)
        pool.start(pool.upper, pool.site, *pool.servers[:3])
        for server in joined:
            pool.command("add", f"{server.name}={server.address}")
            pool.allow(0.3)
        pool.start()
        pool.expect_service()
        self.expect_all_since(pool, since)

    def test_sites_are_added_to_an_emptied_store_one_at_a_time(self) -> None:
        pool = self.serving(Pool(sites=3, spare_sites=2, etcd=True))
        assert pool.etcd
        joined, last = pool.sites[1:], pool.sites[2]
        for site in pool.sites:
            site.turn(load=0.1)
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.serve(20, last)
        pool.kill(pool.upper)
        pool.serve(50, last)
        pool.quiet()
        # Only the sites' third copies are left.
        pool.power_off(pool.upper)
        pool.destroy(*pool.servers)
        pool.unplug(last)
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.start(pool.upper, *pool.servers)
        for site in joined:
            pool.command("add", f"{site.name}={site.address}")
            pool.allow(0.5, lambda: pool.upper.count("end"))
        pool.plug(last)
        last.turn(load=0.3)
        pool.expect_service(50, last)
        # The site was silent for a second while it had the last copies, which rightly pages until it is back.
        self.assertEqual(pool.judge(may_alarm=True).unsettled_ends(), [])
        pool.expect("the page clears", lambda: not pool.pages(ALARMS))

    def test_application_is_restored_from_an_earlier_drain_of_its_site(self) -> None:
        self.restore_from_an_earlier_drain(servers_off=0)

    def test_application_is_restored_from_an_earlier_drain_beside_a_server_that_was_off_since(self) -> None:
        self.restore_from_an_earlier_drain(servers_off=1)

    def restore_from_an_earlier_drain(self, servers_off: int) -> None:
        pool = self.serving(Pool(etcd=True))

        def drain() -> None:
            pool.drain(pool.site)
            pool.until_map_is_read(*pool.running())
            pool.allow(0.1)
            pool.until_synced()

        drain()
        backup = pool.upper.ledgers.read_bytes()
        pool.stop(*pool.servers[:servers_off])
        pool.add(pool.site)
        pool.serve(200)
        drain()
        pool.destroy(*pool.servers[servers_off:])
        pool.power_off(pool.site, pool.upper)
        restore(pool, backup)
        since = now()
        pool.start()
        pool.expect("the orphans end", lambda: pool.upper.count("end", since=since) >= 4)
        pool.add(pool.site)
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_joined_site_is_forced_out_of_a_restored_store_beside_a_new_folder(self) -> None:
        pool = self.serving(Pool(sites=2, spare_sites=1, etcd=True))
        assert pool.etcd
        spare = pool.sites[1]
        pool.drain(pool.servers[0])
        pool.add(pool.servers[0])
        pool.until_map_is_read(*pool.running())
        pool.serve()
        pool.until_synced()
        backup, snapshot = pool.upper.ledgers.read_bytes(), pool.etcd.snapshot()
        pool.add(spare)
        pool.start(spare)
        pool.serve(100, spare)
        pool.power_off(pool.upper, spare)
        pool.destroy(pool.upper)
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        restore(pool, backup)
        pool.command("remove", spare, "--force")
        since = now()
        pool.start(pool.upper)
        pool.expect("its users end", lambda: pool.upper.count("end", since=since) >= 4)
