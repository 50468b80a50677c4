"""A site leaves servers that cannot deliver its blocks."""

from harness import FaultTest, Pool


class CutFromUpper(FaultTest):
    def test_upper_does_not_hear_a_sites_two_servers(self) -> None:
        pool = self.serving(Pool(servers=4))
        busiest = sorted(
            pool.servers, key=lambda one: -one.metric("held_blocks") - one.metric("busy_seconds_total")
        )
        pool.cut(busiest[:2], [pool.upper], one_way=True)
        pool.allow(0.5)
        pool.expect_service(100)
        pool.judge()
