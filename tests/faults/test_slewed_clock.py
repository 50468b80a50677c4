"""One host whose time daemon slews its clock does not move the pool's time."""

import time

from harness import FaultTest, Node, Pool, now, stretched

BEHIND_S = 0.15
SLEW = 1 / 12  # chrony's default limit


class SlewedClock(FaultTest):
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

    def start_with(self, pool: Pool, odd: Node, ahead_s: float) -> None:
        odd.host.set_clock(ahead_s)
        for site in pool.sites:
            site.turn(load=0.1)
        pool.start(*(node for node in pool.nodes if node is not odd))
        pool.serve()
        pool.start(odd)
        pool.until("it has the time", lambda: not odd.metric("clock_unset"))
        pool.serve()

    def slew(self, pool: Pool, odd: Node, start_s: float, by_s: float) -> float:
        """Returns when it began."""
        since, share = now(), 0.0
        while share < 1:
            time.sleep(0.005)
            share = min((now() - since) * SLEW / abs(by_s), 1)
            odd.host.set_clock(start_s + share * by_s, frozen_s=-share * by_s)
        return since

    def expect_true_time(self, pool: Pool) -> None:
        pool.expect_service()
        self.assertLess(abs(pool.site.metric("clock_correction_seconds")), 0.001, "the pool has moved")
        pool.judge()

    def is_served_while_it_slews(self, start_s: float, by_s: float) -> None:
        pool = self.use(Pool(sites=3))
        odd = pool.sites[2]
        self.start_with(pool, odd, start_s)
        since = self.slew(pool, odd, start_s, by_s)
        self.assertGreater(odd.count("pass", since=since), pool.site.count("pass", since=since) / 2)
        self.expect_true_time(pool)

    @stretched(30)
    def test_site_is_served_while_it_slews_back_to_the_true_time(self) -> None:
        self.is_served_while_it_slews(BEHIND_S, -BEHIND_S)

    @stretched(30)
    def test_site_slews_away_from_the_true_time(self) -> None:
        self.is_served_while_it_slews(0, BEHIND_S)

    def test_only_site_slews_to_the_true_time(self) -> None:
        pool = self.use(Pool())
        self.start_with(pool, pool.site, -BEHIND_S)
        self.slew(pool, pool.site, -BEHIND_S, BEHIND_S)
        pool.expect("it logs it", lambda: "steps of the host's clock" in pool.site.log())
        pool.expect("it is right", lambda: abs(pool.site.metric("clock_correction_seconds")) < 0.001)
        self.expect_true_time(pool)

    @stretched(30)
    def test_all_hosts_slew_together_with_the_office_a_little_out(self) -> None:
        pool = self.use(Pool())
        out_s = {node: 0.0 if node is pool.site else 0.003 for node in pool.nodes}
        for node in pool.nodes:
            node.host.set_clock(out_s[node])
        pool.start()
        pool.serve(200)
        since, slewed = now(), 0.0
        while slewed < BEHIND_S / 2:
            time.sleep(0.002)
            slewed = (now() - since) * SLEW
            for node in pool.nodes:
                node.host.set_clock(out_s[node] + slewed, frozen_s=-slewed)
        self.assertGreater(
            pool.site.count("air", since=since), pool.upper.count("submit", since=since) * 2 / 3
        )
        pool.judge()

    def gain_on_the_raw_clock(
        self, pool: Pool, ahead_s: dict[Node, float], rate: float, for_s: float
    ) -> float:
        """All hosts keep one rate, which is not their oscillators'. Returns when the last 0.5 s began."""
        since = now()
        while (passed := now() - since) < for_s:
            for node in pool.nodes:
                node.host.set_clock(ahead_s.get(node, 0) + passed * rate, frozen_s=-passed * rate)
            time.sleep(0.001)
        return since + for_s - 0.5

    def is_served_though_the_raw_clock_is_out(self, ahead_s: float) -> None:
        pool = self.use(Pool(sites=3))
        odd = pool.sites[2]
        self.start_with(pool, odd, ahead_s)
        since = self.gain_on_the_raw_clock(pool, {odd: ahead_s}, 0.02, 1.5)
        self.assertGreater(odd.count("pass", since=since), pool.site.count("pass", since=since) * 3 / 4)
        pool.judge()

    @stretched(30)
    def test_site_whose_host_is_ahead_leaves_a_wrong_raw_clock(self) -> None:
        self.is_served_though_the_raw_clock_is_out(BEHIND_S)

    @stretched(30)
    def test_site_whose_host_is_behind_leaves_a_wrong_raw_clock(self) -> None:
        self.is_served_though_the_raw_clock_is_out(-BEHIND_S)
