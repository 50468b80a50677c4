"""A site that ran through a server's drain should need no store to come back from a crash."""

from harness import FaultTest, Pool


class CrashAfterADrain(FaultTest):
    def test_site_that_crashes_just_after_a_drain_needs_no_store(self) -> None:
        pool = self.serving(Pool(etcd=True))
        # The site closes a roll without that server only once its earlier blocks are synced.
        pool.upper.turn(sync_slots=0)
        pool.until("the application stalls", pool.upper.has_turned)
        pool.serve()
        pool.drain(pool.servers[0])
        pool.cut_from_etcd(*pool.nodes)
        pool.kill(pool.site)
        pool.upper.turn(sync_slots=4)
        pool.allow(0.1)
        pool.start(pool.site)
        self.assertTrue(pool.allow_service(0.5))
