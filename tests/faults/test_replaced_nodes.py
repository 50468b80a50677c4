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
        pool.judge(may_be_late=True)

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
        pool.judge(may_be_late=True)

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
        pool.judge(may_alarm=True, may_be_late=True)

    def test_replaced_upper_node_returns(self) -> None:
        pool = self.serving(Pool(etcd=True))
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

    def test_replaced_site_returns_after_its_peers_have_rebooted(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.site
        new = replace(pool, old)
        pool.serve()
        for node in [*pool.servers, pool.upper]:
            pool.power_off(node)
            pool.start(node)
            pool.allow(0.05)
            pool.serve()
        bring_back(pool, old)
        pool.expect("the old one stops", lambda: not old.is_running)
        pool.network.give_address(new.host)
        pool.expect_service()
        pool.judge(may_be_late=True)

    def test_jump_of_the_pools_clock_is_no_absence(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(load=0.02)
        pool.kill(pool.upper)
        for node in pool.nodes:
            node.host.set_clock(1)
        pool.expect("the pool jumps", lambda: all(n.metric("clock_moves_total") > 0 for n in pool.running()))
        pool.expect_service(10)
        pool.power_off(pool.site)
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_replaced_server_returns_to_an_upper_node_that_never_heard_the_other(self) -> None:
        pool = self.serving(Pool(servers=2))
        old, other = pool.servers
        pool.unplug(pool.upper)
        new = replace(pool, old)
        pool.allow(0.3)
        pool.serve()
        pool.destroy(pool.site, new, other)
        bring_back(pool, old)
        pool.plug(pool.upper)
        pool.start(pool.site, other)
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_both_holders_are_replaced_and_return_unknown_to_the_upper_node(self) -> None:
        pool = self.serving(Pool(servers=2))
        olds = list(pool.servers)
        pool.unplug(pool.upper)
        news = []
        for old in olds:
            news.append(replace(pool, old))
            pool.serve(20)
        pool.until_entered(*news)
        pool.allow(0.3)
        pool.destroy(pool.site, *news)
        for old in olds:
            bring_back(pool, old)
        pool.plug(pool.upper)
        pool.start(pool.site)
        pool.expect("both learn that they were replaced", lambda: not any(old.is_running for old in olds))
        pool.destroy(*olds)
        pool.start(*olds)
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_both_holders_are_replaced_at_once_unknown_to_the_upper_node(self) -> None:
        pool = self.serving(Pool(servers=2))
        olds = list(pool.servers)
        pool.unplug(pool.upper, *olds)
        news = [replace(pool, old) for old in olds]
        pool.allow_service(0.5)
        pool.destroy(pool.site, *news)
        for old in olds:
            bring_back(pool, old)
        pool.plug(pool.upper)
        pool.start(pool.site)
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_replaced_host_boots_and_starts_its_node(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.upper
        pool.unplug(old)
        pool.power_off(old)
        new = replace(pool, old)
        new.may_exit = True
        pool.allow(0.2)
        pool.serve(100)
        bring_back(pool, old)
        since = now()
        pool.start(old)
        pool.allow(0.5, lambda: old.count("deliver", since=since) > 100)
        self.assertEqual(old.count("deliver", since=since), 0)

    def test_site_is_cut_off_for_a_moment_while_its_upper_node_is_away(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(load=0.02)
        pool.kill(pool.upper)
        pool.unplug(pool.site)
        pool.allow(0.15)
        pool.plug(pool.site)
        since = now()
        pool.allow(0.3, lambda: pool.site.count("pass", since=since))
        self.assertGreater(pool.site.count("pass", since=since), 0)
