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

    def test_running_site_is_removed_by_force_as_its_ues_leave(self) -> None:
        # The application syncs a UE's last block and its end at once.
        pool = Pool(etcd=True, settings={"carrier.users": 8})
        pool.upper.turn(sync_slots=400)
        pool.site.turn(leave=0.002, load=0.1)
        self.serving(pool)
        pool.until("UEs leave", lambda: pool.site.count("left") >= 4)
        pool.command("remove", pool.site, "--force")
        pool.expect("the site leaves service", lambda: pool.site.metric("out_of_service") == 1)
        self.assertEqual(pool.ledger().missing(), [])
        pool.judge()
