"""Two copies are never on one host."""

from harness import FaultTest, Pool, open_bug


class FailureDomains(FaultTest):
    def test_two_servers_share_a_host_with_two_addresses(self) -> None:
        pool = self.use(Pool())
        first, second, third = pool.servers
        first.host.run("ip", "addr", "add", f"{second.host.address}/24", "dev", "eth0")
        pool.unplug(second)
        second.host.mac = first.host.mac
        pool.network.give_address(second.host)
        second.wrapper = ["nsenter", f"--net=/run/netns/{first.host.name}"]
        second.folder, second.state = first.folder, first.state
        first.may_exit = second.may_exit = True
        pool.start()
        pool.allow_service(0.3)
        pool.kill(third)
        planned = {(plan.place, plan.seq) for plan in pool.site.records("plan")}
        pool.allow_service(0.2, 100)
        acks = [ack for ack in pool.site.records("pass") if (ack.place, ack.seq) not in planned]
        self.assertEqual(len(acks), 0, "blocks are acknowledged while only one host has servers")

    @open_bug("L32")
    def test_two_servers_on_one_kernel_are_no_two_domains(self) -> None:
        # The hosts of every test are such containers.
        pool = self.use(Pool(servers=2))
        for server in pool.servers:
            server.may_exit = True
        pool.start()
        self.assertFalse(
            pool.allow_service(0.3), "blocks are acknowledged that one kernel's crash would take"
        )

    def test_spare_is_added_at_a_second_address_of_a_host(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        first, spare = pool.servers[0], pool.servers[3]
        first.host.run("ip", "addr", "add", "10.9.0.99/24", "dev", "eth0")
        pool.command("add", f"{spare.name}=10.9.0.99:22050")
        pool.until("it is noted", (first.folder / "joined.json").exists)
        refused = first.host.run(*spare.command(), "--dry-run", check=False)
        self.assertIn("is on this host too", refused.output)
        pool.kill(first)
        pool.start(first)
        pool.expect("the server that was there first runs again", first.metrics)
        pool.judge()

    def test_hosts_cross_racks_and_both_holders_are_silent(self) -> None:
        pool = self.use(Pool(servers=6, sites=4, server_hosts=3, settings={"pool.domains": 2}))
        for site in pool.sites:
            site.turn(load=0.1)
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.sites)
        # The last two are apart, though the first shares a rack with one and a host with the other.
        pool.kill(*(pool.servers[index] for index in (0, 2, 3)))
        pool.start(pool.upper, *pool.sites)
        pool.allow(0.4, lambda: pool.upper.count("end") >= 16)
        pool.start()
        pool.judge(may_alarm=True)
