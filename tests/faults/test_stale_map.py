"""An upper node whose map is stale loses nothing, and raises no false alarm."""

from harness import FaultTest, Pool, now
from harness.network import OPERATOR


def keep_stale(pool: Pool) -> Pool:
    """The upper node's map then changes only at `tell`."""
    pool.cut_from_etcd(pool.upper)
    return pool


def tell(pool: Pool) -> Pool:
    pool.network.block({(pool.upper.host, OPERATOR)}, False)
    pool.until_map_is_read(pool.upper)
    return pool


def remove_site(pool: Pool) -> None:
    pool.drain(pool.site)
    pool.command("remove", pool.site)
    pool.power_off(pool.site)


def add_site(pool: Pool) -> None:
    pool.add(pool.site)
    pool.start(pool.site)
    pool.allow_service(0.2)


class StaleMap(FaultTest):
    def finish(self, pool: Pool) -> None:
        pool.expect_service()
        pool.judge()
        pool.expect_two_holders()
        self.assertEqual(pool.stop(pool.upper), [0])

    def add_site_unknown_to_the_upper_node(self) -> Pool:
        pool = keep_stale(self.serving(Pool(servers=4)))
        remove_site(pool)
        keep_stale(tell(pool))
        pool.allow(0.25)
        add_site(pool)
        return pool

    def add_servers_behind_a_split(self, pool: Pool) -> None:
        """The site may get blocks acknowledged by them alone, and then reboots on the upper node's side."""
        near, far = [pool.upper, *pool.servers[:2]], pool.servers[2:]
        pool.serve(200)
        join_office, join_site = pool.cut(near, far), pool.cut(near, [pool.site])
        pool.allow(0.1)
        pool.add(*far)
        pool.start()
        pool.allow_service(0.3)
        pool.power_off(pool.site)
        join_site()
        pool.start()
        pool.allow(0.25)
        join_office()

    def test_server_is_added_again_unknown_to_the_upper_node(self) -> None:
        pool = keep_stale(self.serving(Pool(servers=4)))
        pool.drain(pool.servers[3])
        pool.command("remove", pool.servers[3])
        keep_stale(tell(pool))
        self.add_servers_behind_a_split(pool)
        tell(pool)
        self.finish(pool)

    def test_servers_are_replaced_unknown_to_the_upper_node(self) -> None:
        pool = keep_stale(self.serving(Pool(servers=4)))
        for server in pool.servers[2:]:
            pool.power_off(server)
            pool.serve()
        since = now()
        pool.command("remove", *pool.servers[2:], "--force")
        keep_stale(tell(pool))
        self.add_servers_behind_a_split(pool)
        tell(pool)
        pool.expect_service()
        pool.judge(may_alarm=True)
        pool.expect_two_holders(since)

    def test_site_is_added_and_paused_unknown_to_the_upper_node(self) -> None:
        pool = self.add_site_unknown_to_the_upper_node()
        pool.pause(pool.site)
        pool.allow(0.15)
        pool.resume(pool.site)
        pool.allow_service(0.25)
        tell(pool)
        self.finish(pool)

    def test_site_is_added_and_cut_off_unknown_to_the_upper_node(self) -> None:
        pool = self.add_site_unknown_to_the_upper_node()
        heal = pool.cut([pool.site], [pool.upper])
        pool.allow(0.15)
        heal()
        pool.allow_service(0.25)
        tell(pool)
        self.finish(pool)

    def test_site_is_added_while_the_upper_node_is_cut_from_etcd(self) -> None:
        pool = self.serving(Pool(etcd=True))
        remove_site(pool)
        pool.until_map_is_read(pool.upper)
        heal = pool.cut_from_etcd(pool.upper)
        pool.allow(0.15)
        add_site(pool)
        pool.pause(pool.site)
        pool.allow(0.15)
        pool.resume(pool.site)
        pool.allow_service(0.2)
        heal()
        self.finish(pool)

    def test_live_site_is_removed_by_force(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.site.may_exit = True
        pool.cut([pool.site], [pool.upper])
        pool.cut_from_etcd(pool.site)
        since = now()
        pool.command("remove", pool.site, "--force")
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.allow_service(0.1)
        pool.network.heal()
        pool.add(pool.site)
        if not pool.site.is_running:
            pool.start(pool.site)
        pool.until_map_is_read(*pool.nodes)
        pool.expect_service()
        pool.judge(may_be_late=True)

    def test_servers_return_with_no_map_to_a_site_that_missed_their_removal(self) -> None:
        pool = self.serving(Pool(servers=4))
        near, far = [pool.upper, *pool.servers[:2]], pool.servers[2:]
        # Before the cut, beyond which they could acknowledge blocks, and lose them together with the site.
        pool.power_off(*far)
        off = now()
        pool.serve()
        pool.until("their blocks have come", lambda: not pool.ledger().missing(off))
        join_office, join_site = pool.cut(near, far), pool.cut(near, [pool.site])
        pool.cut_from_etcd(pool.site, *far)
        pool.command("remove", *far, "--force")
        keep_stale(tell(pool))
        pool.command("add", *far)
        pool.start(*far)
        pool.allow_service(0.3)
        pool.power_off(pool.site)
        join_site()
        pool.start()
        pool.allow(0.25)
        join_office()
        pool.network.heal()
        tell(pool)
        pool.expect_service()
        pool.judge(may_alarm=True, may_be_late=True)

    def remove_a_site_that_hears_only_servers(self) -> Pool:
        pool = self.serving(Pool(sites=2, etcd=True))
        pool.cut([pool.site], [pool.upper])
        pool.cut_from_etcd(pool.site)
        pool.command("remove", pool.site, "--force")
        pool.expect("its users end", lambda: pool.upper.count("end") >= 4)
        pool.until_synced()
        return pool

    def restart_servers_and_expect_no_loss(self, pool: Pool) -> None:
        for server in pool.servers:
            pool.stop(server)
            pool.start(server)
            pool.until("it is back", server.metrics)
            pool.allow(0.1)
        pool.allow_service(0.1, 50, pool.site)
        pool.power_off(pool.site)
        pool.network.heal()
        pool.add(pool.site)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True, may_be_late=True)

    def test_removed_site_is_added_unawares_and_the_office_restarts_in_turn(self) -> None:
        pool = self.remove_a_site_that_hears_only_servers()
        pool.add(pool.site)
        pool.until_map_is_read(pool.upper)
        pool.stop(pool.upper)
        pool.start(pool.upper)
        pool.until_map_is_read(pool.upper)
        # So only the upper node can tell them.
        pool.cut_from_etcd(*pool.servers)
        self.restart_servers_and_expect_no_loss(pool)

    def test_servers_restart_beside_a_removed_site_with_neither_the_map_nor_the_upper_node(self) -> None:
        pool = self.remove_a_site_that_hears_only_servers()
        pool.stop(pool.upper)
        pool.cut_from_etcd(*pool.servers)
        self.restart_servers_and_expect_no_loss(pool)

    def test_servers_restart_beside_a_removed_site_while_the_upper_node_is_away(self) -> None:
        pool = self.remove_a_site_that_hears_only_servers()
        pool.stop(pool.upper)
        self.restart_servers_and_expect_no_loss(pool)
