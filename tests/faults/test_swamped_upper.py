"""A surge at one site takes little from the others, also where their upper node is what it overloads."""

from harness import FaultTest, Pool, now, open_bug
from harness.system import TIME_SCALE


class SwampedUpper(FaultTest):
    @open_bug("T907")
    def test_uplink_surge_leaves_another_sites_downlink_on_the_air(self) -> None:
        pool = self.serving(Pool(sites=2))
        surging, quiet = pool.sites
        quiet.turn(load=0)

        def aired_a_second() -> float:
            since = now()
            pool.allow(0.3)
            return quiet.count("air", since=since) / (now() - since)

        before = aired_a_second()
        # Four blocks a slot then take twice the node's time.
        pool.upper.turn(work_us=int(250 * TIME_SCALE))
        surging.turn(load=1)
        self.assertGreater(aired_a_second(), 0.8 * before)
