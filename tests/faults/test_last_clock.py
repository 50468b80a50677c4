"""The pool's time never goes back while one node still has it."""

from harness import FaultTest, Pool, open_bug


class LastClock(FaultTest):
    @open_bug("W909")
    def test_all_hosts_but_one_sites_reboot_after_a_leap_second(self) -> None:
        pool = self.serving(Pool(sites=2))
        for node in pool.nodes:
            node.host.set_clock(-1)
        pool.allow(1)
        rebooted = [*pool.servers, pool.upper, pool.sites[1]]
        pool.stop(*rebooted)
        pool.power_off(*rebooted)
        pool.start()
        pool.expect_service(200, pool.sites[1])
        pool.judge(may_alarm=True)
