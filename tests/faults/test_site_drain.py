"""A site is drained only once the application has all its blocks."""

from harness import FaultTest, Pool


class SiteDrain(FaultTest):
    def test_rebooted_site_is_drained_while_the_application_is_away(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.leave_blocks_waiting()
        pool.power_off(pool.site)
        pool.start(pool.site)
        drain = pool.command("drain", pool.site, "--wait", 3, check=False)
        self.assertEqual(drain.status, 3, "it is drained while the application lacks its blocks")
        pool.start()
        pool.drain(pool.site)
        self.assertEqual(pool.ledger().missing(), [])
        pool.judge()
