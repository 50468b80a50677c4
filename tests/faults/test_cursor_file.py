"""The cursors of `ranpool upper`."""

from harness import FaultTest, Pool


class CursorFile(FaultTest):
    def test_cursors_cannot_be_read_at_one_start(self) -> None:
        pool = self.serving(Pool(rig=["upper"]))
        # A short outage leaves blocks in the spools.
        pool.leave_blocks_waiting()
        pool.start()
        pool.until("they are synced", lambda: not pool.site.metric("unsafe_users"))
        pool.stop(pool.upper)
        before = len(pool.upper.history("deliver"))
        pool.power_off(pool.upper, *pool.servers)
        pool.upper.host.fail_disk("/spool/", unreadable_tail=1 << 40)
        pool.upper.may_exit = True
        pool.start()
        pool.allow(0.2, lambda: not pool.upper.is_running)
        pool.stop(pool.upper)
        pool.upper.host.fail_disk()
        pool.start()
        pool.until("it runs", pool.upper.metrics)
        pool.allow(0.1)
        self.assertEqual(pool.alarms(), [])
        pool.stop(pool.upper)
        self.assertEqual(len(pool.upper.history("deliver")), before, "blocks came twice")
