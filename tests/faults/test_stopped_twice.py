"""Stopping a whole pool loses nothing, so it raises no alarm."""

from harness import FaultTest, Pool, open_bug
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

    @open_bug("W2604")
    def test_stop_and_start_raise_no_page_while_a_phone_stays_faded(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.site.turn(fades=0.6, load=0.8)
        pool.serve(100)
        pool.site.turn(faded=1)
        pool.serve(50)
        stop_all(pool)
        pool.start()
        pool.serve()
        self.assertFalse(pool.allow(1.3, pool.pages), "it pages, though the site has kept its state")
