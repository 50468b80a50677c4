"""One host whose time daemon slews its clock does not move the pool's time."""

from harness import FaultTest, Pool, now, open_bug

BEHIND_S = 0.15
SLEW = 1 / 12  # chrony's default limit


class SlewedClock(FaultTest):
    @open_bug("H40")
    def test_one_site_slews_to_the_true_time(self) -> None:
        pool = self.use(Pool(sites=3))
        odd = pool.sites[2]
        odd.host.set_clock(-BEHIND_S)
        for site in pool.sites:
            site.turn(load=0.1)
        pool.start(*(node for node in pool.nodes if node is not odd))
        pool.serve()
        pool.start(odd)
        pool.serve()
        since, slewed = now(), 0.0
        while slewed < BEHIND_S:
            pool.allow(0.005)
            slewed = min((now() - since) * SLEW, BEHIND_S)
            # Unlike a step, a slew moves CLOCK_BOOTTIME too.
            odd.host.set_clock(slewed - BEHIND_S, frozen_s=-slewed)
        self.assertLess(
            abs(pool.site.metric("clock_correction_seconds")), 0.001, "the pool is ahead for good"
        )
        pool.expect_service()
        pool.judge()
