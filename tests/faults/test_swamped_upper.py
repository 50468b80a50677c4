"""A surge at one site takes little from the others, also where their upper node is what it overloads."""

from harness import FaultTest, Pool, now, open_bug, stretched
from harness.system import TIME_SCALE


class SwampedUpper(FaultTest):
    @stretched(40)
    def test_uplink_surge_leaves_another_sites_downlink_on_the_air(self) -> None:
        # Four blocks a slot then take twice the node's time.
        self.assert_the_downlink_stays(block_us=250)

    @stretched(40)
    def test_application_that_takes_slots_for_each_block_leaves_the_downlink_on_the_air(self) -> None:
        self.assert_the_downlink_stays(block_us=5000)

    @stretched(40)
    def test_application_that_takes_a_millisecond_for_each_block_leaves_the_downlink_on_the_air(self) -> None:
        self.assert_the_downlink_stays(block_us=1000)

    def assert_the_downlink_stays(self, block_us: int) -> None:
        pool = self.serving(Pool(sites=2))
        surging, quiet = pool.sites
        quiet.turn(load=0)

        def aired_a_second() -> float:
            since = now()
            pool.allow(0.3)
            return quiet.count("air", since=since) / (now() - since)

        before = aired_a_second()
        pool.upper.turn(work_us=int(block_us * TIME_SCALE))
        surging.turn(load=1)
        self.assertGreater(aired_a_second(), 0.8 * before)

    @open_bug("T8504")
    def test_rebooted_sites_backlog_leaves_another_sites_downlink_on_the_air(self) -> None:
        pool = self.serving(Pool(sites=2))
        rebooted, quiet = pool.sites
        quiet.turn(load=0)
        pool.kill(pool.upper)
        pool.serve(600, rebooted)
        pool.power_off(rebooted)
        since = now()
        pool.upper.turn(work_us=int(1000 * TIME_SCALE))
        pool.start()
        pool.until("the backlog comes", lambda: pool.upper.count("deliver", "in_doubt", since=since) >= 500)
        times = [call.time for call in pool.upper.records("deliver", "in_doubt", since=since)]
        first, last = times[100], times[499]
        aired = sum(one.time < last for one in quiet.records("air", since=first))
        self.assertGreater(aired, 0.5 * 2000 * (last - first))

    def test_sites_refuse_what_a_slow_application_cannot_take_until_it_can(self) -> None:
        pool = self.serving(Pool())
        pool.upper.turn(work_us=int(250 * TIME_SCALE))
        pool.site.turn(load=1)
        pool.expect("the site refuses", lambda: pool.site.metric("refused_for_upper_total") > 100)
        pool.expect_service()
        pool.upper.turn(work_us=0)

        def refuses_no_more() -> bool:
            refused = pool.site.metric("refused_for_upper_total")
            pool.allow(0.1)
            return pool.site.metric("refused_for_upper_total") == refused

        pool.expect("the refusals end", refuses_no_more)
        pool.judge()
