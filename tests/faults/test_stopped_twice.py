"""Stopping a whole pool loses nothing, so it raises no alarm."""

from harness import FaultTest, Pool
from harness.growth import stop_all


class StopTwice(FaultTest):
    def test_pool_is_stopped_twice(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.site.turn(fades=0.6, load=0.8)
        pool.serve(100)
        pool.site.turn(faded=1)
        pool.serve(50)
        for _ in range(2):
            stop_all(pool)
            pool.start()
            pool.serve(200)
        pool.site.turn(faded=0, fades=0)
        pool.judge()

    def stop_and_start_while_a_phone_stays_faded(self) -> Pool:
        pool = self.serving(Pool(etcd=True))
        pool.site.turn(fades=0.6, load=0.8)
        pool.serve(100)
        pool.site.turn(faded=1)
        pool.serve(50)
        stop_all(pool)
        pool.start()
        pool.serve()
        return pool

    def test_stop_and_start_raise_no_page_while_a_phone_stays_faded(self) -> None:
        pool = self.stop_and_start_while_a_phone_stays_faded()
        self.assertFalse(pool.allow(1.3, pool.pages), "it pages, though the site has kept its state")

    def test_site_that_vouched_for_a_stop_pages_when_it_reboots(self) -> None:
        pool = self.stop_and_start_while_a_phone_stays_faded()
        pool.power_off(pool.site)
        pool.start()
        pool.expect("it pages, since the last copies of some blocks may have gone", pool.pages)
