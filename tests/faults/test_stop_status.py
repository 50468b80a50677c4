"""When a pool is stopped, an upper node exits with 1 if blocks are or may be lost (P49)."""

from harness import FaultTest, Pool


class StopStatus(FaultTest):
    def delivering_pool(self) -> Pool:
        pool = self.use(Pool(one_host=True, rig=("site", "upper"), settings={"traffic.uplink_load": 0.1}))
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
