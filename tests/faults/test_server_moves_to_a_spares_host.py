"""Two copies are never on one host, whichever of its two servers came first."""

from harness import FaultTest, Pool


class ServerMovesToASparesHost(FaultTest):
    def test_server_is_restarted_on_the_host_of_a_joined_spare(self) -> None:
        pool = self.serving(Pool(servers=3, spare_servers=1, etcd=True))
        moved, other, spare = pool.servers
        pool.add(spare)
        pool.start(spare)
        pool.until_map_is_read(*pool.nodes)
        pool.until("it is noted", (moved.folder / "joined.json").exists)
        pool.power_off(moved)
        pool.unplug(moved)
        spare.host.run("ip", "addr", "add", f"{moved.host.address}/24", "dev", "eth0")
        moved.host.mac = spare.host.mac
        pool.network.give_address(moved.host)
        moved.wrapper = ["nsenter", f"--net=/run/netns/{spare.host.name}"]
        moved.folder, moved.state = spare.folder, spare.state
        moved.may_exit = spare.may_exit = True
        pool.start(moved)
        pool.allow(0.1)
        pool.kill(other)
        planned = {(plan.place, plan.seq) for plan in pool.site.records("plan")}
        pool.allow_service(0.2, 100)
        acks = [ack for ack in pool.site.records("pass") if (ack.place, ack.seq) not in planned]
        self.assertEqual(len(acks), 0, "blocks are acknowledged while only one host has servers")
