"""A node whose host starts with its clock before slot 0 takes the pool's time."""

from collections.abc import Callable

from harness import TIME_SCALE, FaultTest, Node, Pool


class FlatBattery(FaultTest):
    def reboot(self, which: Callable[[Pool], Node], in_1970: bool = False) -> None:
        pool = self.serving(Pool(servers=2))
        node = which(pool)
        pool.power_off(node)
        node.host.set_clock(((3600 - pool.epoch_s) if in_1970 else -86400) / TIME_SCALE)
        pool.start()
        pool.expect("it has the time", lambda: node.metric("clock_moves_total"))
        pool.expect_service()
        pool.judge()

    def test_site_boots_a_day_before_slot_0(self) -> None:
        self.reboot(lambda pool: pool.site)

    def test_server_boots_a_day_before_slot_0(self) -> None:
        self.reboot(lambda pool: pool.servers[0])

    def test_upper_node_boots_a_day_before_slot_0(self) -> None:
        self.reboot(lambda pool: pool.upper)

    def test_site_boots_in_1970(self) -> None:
        self.reboot(lambda pool: pool.site, in_1970=True)
