"""The pool's time never goes back while one node still has it."""

from harness import FaultTest, Pool, now


class LastClock(FaultTest):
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

    def ahead_of_its_hosts(self, pool: Pool) -> Pool:
        self.serving(pool)
        for node in pool.nodes:
            node.host.set_clock(-37)
        pool.allow(2, lambda: all((node.folder / f"{node.name}.lead").exists() for node in pool.nodes))
        return pool

    def test_all_hosts_reboot_within_the_pools_lead_and_no_slot_comes_again(self) -> None:
        pool = self.ahead_of_its_hosts(Pool(sites=2))
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        pool.start()
        for site in pool.sites:
            last = max(air.slot for air in site.records("air"))
            pool.expect_service(200, site)
            self.assertGreater(site.records("air")[-1].slot, last)
        pool.judge(may_alarm=True)

    def test_office_that_has_lost_the_pools_lead_takes_its_hosts_time_beside_one_site(self) -> None:
        pool = self.ahead_of_its_hosts(Pool(sites=2))
        office = [*pool.servers, pool.upper]
        pool.power_off(*office, pool.sites[1])
        for node in office:
            (node.folder / f"{node.name}.lead").unlink(missing_ok=True)
        pool.start(*office)
        pool.expect("the site says why it waits", lambda: "ahead of its servers" in pool.site.log())

    def test_hosts_that_lost_power_sooner_take_no_site_back(self) -> None:
        pool = self.ahead_of_its_hosts(Pool(servers=5, sites=2))
        pool.power_off(*pool.servers[:3])
        pool.allow(1)
        pool.stop(*pool.running())
        pool.power_off(*pool.nodes)
        last, since = max(air.slot for air in pool.site.records("air")), now()
        pool.start()
        pool.expect("it airs again", lambda: pool.site.count("air", since=since))
        self.assertGreater(min(air.slot for air in pool.site.records("air", since=since)), last)
