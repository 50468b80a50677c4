"""A node that was replaced or removed does not carry on with what it believed."""

from harness import FaultTest, Node, Pool, now


def replace(pool: Pool, old: Node) -> Node:
    """The old one is taken for dead, and may stop when it learns of it."""
    pool.unplug(old)
    old.may_exit = True
    new = pool.replace(old)
    pool.start(new)
    return new


def bring_back(pool: Pool, old: Node) -> None:
    pool.plug(old)
    pool.network.give_address(old.host)


class ReplacedNodes(FaultTest):
    def test_replaced_site_returns_after_its_replacement(self) -> None:
        pool = self.serving(Pool())
        old = pool.site
        new = replace(pool, old)
        pool.serve()
        pool.stop(new)
        bring_back(pool, old)
        pool.allow_service(0.3, 200, old)
        pool.judge()

    def test_replaced_site_returns_beside_its_replacement(self) -> None:
        pool = self.serving(Pool())
        old = pool.site
        new = replace(pool, old)
        new.may_exit = True
        pool.serve()
        bring_back(pool, old)
        pool.allow_service(0.3, 200, old)
        # The operator ends the confusion.
        pool.kill(old)
        pool.network.give_address(new.host)
        pool.kill(new)
        pool.start(new)
        pool.expect_service()
        pool.judge()

    def test_removed_server_restarts_behind_a_split(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        removed, near = pool.servers[3], [pool.upper, *pool.servers[:2]]
        pool.drain(removed)
        pool.command("remove", removed)
        pool.until_map_is_read(*pool.nodes)
        pool.serve(200)
        join_office, join_site = pool.cut(near, pool.servers[2:]), pool.cut(near, [pool.site])
        pool.kill(removed)
        removed.may_exit = True
        pool.start(removed)
        pool.allow(0.05)
        pool.allow_service(0.2)
        pool.power_off(pool.site)
        join_site()
        pool.start(pool.site)
        pool.allow_service(0.2)
        join_office()
        pool.add(removed)
        if not removed.is_running:
            pool.start(removed)
        pool.expect_service()
        pool.judge()

    def test_replaced_server_returns_after_a_power_cut(self) -> None:
        pool = self.serving(Pool(servers=2))
        old, other = pool.servers
        new = replace(pool, old)
        pool.serve(200)
        pool.power_off(pool.upper)
        pool.serve()
        pool.until_spooled()
        pool.power_off(pool.site, new, other)
        bring_back(pool, old)
        since = now()
        pool.start(pool.upper, pool.site)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.start(other)
        pool.kill(old)
        pool.start(old)
        pool.judge(may_alarm=True)

    def test_replaced_upper_node_returns(self) -> None:
        pool = self.serving(Pool())
        old = pool.upper
        # As its host is cut off, its application syncs what it has, which the replacement starts from.
        pool.unplug(old)
        pool.until_synced()
        new = replace(pool, old)
        new.may_exit = True
        since = now()
        pool.until("the replacement has blocks", lambda: new.count("deliver", since=since) > 100)
        since = now()
        bring_back(pool, old)
        pool.allow(0.3, lambda: old.count("deliver", since=since) > 100)
        pool.kill(old)
        pool.network.give_address(new.host)
        if not new.is_running:
            pool.start(new)
        pool.expect_service()
        pool.judge()
