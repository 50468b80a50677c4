"""A node that is listed by name may come back at another address, as a container does."""

from harness import FaultTest, Node, Pool


def publish(pool: Pool) -> None:
    pool.network.resolve({node.name: node.host for node in pool.servers + pool.sites + pool.uppers})


class MovedNodes(FaultTest):
    def named_pool(self, servers: int = 2) -> Pool:
        """With two servers, nothing is acknowledged unless both are reached."""
        pool = Pool(servers=servers, etcd=True)
        for node in pool.nodes:
            pool.list_by_name(node, node.name)
        publish(pool)
        return self.serving(pool)

    def move(self, pool: Pool, old: Node) -> None:
        pool.power_off(old)
        pool.unplug(old)
        new = pool.replace(old, shares_storage=old.kind == "upper", moves=True)
        publish(pool)
        pool.start(new)
        pool.expect(f"{new} is ready", lambda: new.get("/readyz")[0] == 200)
        pool.expect_service()

    def test_each_server_comes_back_at_another_address(self) -> None:
        pool = self.named_pool()
        for index in 0, 1, 0:
            self.move(pool, pool.servers[index])
        found = f"has found server-0 at {pool.servers[0].address}"
        pool.expect("the site finds it too", lambda: found in pool.site.log())
        pool.judge()

    def test_upper_comes_back_at_another_address(self) -> None:
        pool = self.named_pool()
        self.move(pool, pool.upper)
        pool.judge()

    def test_site_comes_back_at_another_address(self) -> None:
        pool = self.named_pool()
        self.move(pool, pool.site)
        pool.judge()

    def test_server_that_moves_to_anothers_host_holds_no_second_copy_and_stops_nobody(self) -> None:
        pool = self.named_pool(servers=3)
        moved, stays, other = pool.servers
        pool.power_off(moved)
        moved.host = stays.host
        publish(pool)
        moved.may_exit = True
        pool.start(moved)
        found = f"has found {moved.name} at {moved.address}"
        pool.until("its peers follow it", lambda: all(found in node.log() for node in (stays, pool.site)))
        pool.expect_service()
        pool.kill(other)
        planned = {(plan.place, plan.seq) for plan in pool.site.records("plan")}
        pool.allow_service(0.2, 100)
        acks = [ack for ack in pool.site.records("pass") if (ack.place, ack.seq) not in planned]
        self.assertEqual(len(acks), 0, "blocks are acknowledged while only one host has servers")
