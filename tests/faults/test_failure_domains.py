"""Two copies are never on one host."""

from harness import FaultTest, Pool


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
