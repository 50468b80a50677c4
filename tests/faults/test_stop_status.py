"""When a pool is stopped, an upper node exits with 1 if blocks are or may be lost (P49)."""

from harness import FaultTest, Pool


class StopStatus(FaultTest):
    def delivering_pool(self, *, one_host: bool = True) -> Pool:
        settings = {"traffic.uplink_load": 0.1}
        pool = self.use(Pool(one_host=one_host, etcd=not one_host, rig=("site", "upper"), settings=settings))
        pool.start()
        pool.until("it serves", lambda: pool.upper.metric("delivered_total") > 30)
        return pool

    def test_pool_is_stopped_while_its_disk_takes_no_write(self) -> None:
        pool = self.delivering_pool()
        pool.upper.host.fail_disk("disk/pool", writes=True, syncs=True)
        pool.until("blocks are unsynced", lambda: pool.upper.metric("unsynced_blocks") > 30)
        self.assertEqual(pool.stop(pool.site, *pool.servers, pool.upper)[-1], 1)
        self.assertIn("has not synced", pool.upper.log())

    def test_pool_is_stopped_while_its_disk_is_well(self) -> None:
        pool = self.delivering_pool()
        self.assertEqual(pool.stop(pool.site, *pool.servers, pool.upper), [0] * len(pool.nodes))

    def test_site_is_stopped_after_an_upper_node_whose_disk_takes_no_write(self) -> None:
        pool = self.delivering_pool()
        pool.upper.host.fail_disk("disk/pool", writes=True, syncs=True)
        pool.until("blocks are unsynced", lambda: pool.upper.metric("unsynced_blocks") > 30)
        self.assertEqual(pool.stop(pool.upper), [1])

    def test_site_is_stopped_after_its_upper_node(self) -> None:
        pool = self.delivering_pool()
        self.assertEqual(pool.stop(pool.upper), [0])
        pool.until("blocks are unsynced", lambda: pool.site.metric("unsafe_users"))
        self.assertEqual(pool.stop(pool.site), [1])

    def expect_status_of_one(self, pool: Pool) -> None:
        acked = pool.site.metric("acked_total")
        pool.until("more are acknowledged", lambda: pool.site.metric("acked_total") > acked + 30)
        pool.stop(pool.site)
        self.assertEqual(pool.stop(*pool.servers, pool.upper)[-1], 1)

    def test_pool_is_stopped_while_its_upper_node_awaits_the_store(self) -> None:
        pool = self.delivering_pool(one_host=False)
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(pool.upper)
        pool.start()
        pool.until("it waits", lambda: pool.upper.metric("awaits_turn"))
        self.expect_status_of_one(pool)

    def test_pool_is_stopped_while_its_upper_node_is_cut_off(self) -> None:
        pool = self.delivering_pool(one_host=False)
        pool.unplug(pool.upper)
        self.expect_status_of_one(pool)
