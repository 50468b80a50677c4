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

    def test_site_that_is_nobodys_witness_boots_a_day_before_slot_0(self) -> None:
        pool = self.use(Pool(servers=2, sites=11))
        pool.upper.turn(downlink=0)
        for site in pool.sites[:-1]:
            site.turn(load=0)
        pool.start(*pool.servers, pool.upper, *pool.sites[:-1])
        pool.until("they have joined", lambda: not any(site.metric("joining") for site in pool.sites[:-1]))
        late = pool.sites[-1]
        late.host.set_clock(-86400 / TIME_SCALE)
        pool.start(late)
        pool.expect_service(50, late)

    def test_site_boots_in_1970(self) -> None:
        self.reboot(lambda pool: pool.site, in_1970=True)
