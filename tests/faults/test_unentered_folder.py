"""A server's new folder serves only once the one store that all hosts use has entered it."""

from harness import FaultTest, Node, Pool, now
from test_replaced_nodes import bring_back, replace
from test_retired_folders import is_retired, until_entered


def lives_raised(server: Node) -> float:
    return server.metric("lives_raised_total")


class UnenteredFolder(FaultTest):
    def test_replacement_serves_only_once_it_reaches_the_store(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        old = pool.servers[1]
        pool.power_off(old)
        new = pool.replace(old)
        heal = pool.cut_from_etcd(new)
        pool.start(new)
        pool.expect("it says why it waits", lambda: "folder is new, so it serves no site" in new.log())
        self.assertFalse(pool.allow_service(0.3, 1), "an ACK rested on a folder that no store has")
        heal()
        pool.expect_service()
        self.assertTrue(is_retired(pool, old))
        pool.judge()

    def test_entered_server_reboots_while_the_store_is_away(self) -> None:
        pool = self.serving(Pool(servers=2, etcd=True))
        pool.cut_from_etcd(*pool.nodes)
        pool.power_off(pool.servers[1])
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_host_that_never_reached_the_store_returns_as_a_new_one(self) -> None:
        """It has served nobody, so nothing tells it from a third host. The one with the address serves."""
        pool = Pool(servers=2, etcd=True)
        old = pool.servers[1]
        heal = pool.cut_from_etcd(old)
        self.use(pool).start()
        pool.until("the upper node serves", lambda: pool.upper.metric("sites_held"))
        self.assertFalse(pool.allow_service(0.3, 1), "an ACK rested on a folder that no store has")
        new = replace(pool, old)
        new.may_exit = True
        pool.serve()
        heal()
        bring_back(pool, old)
        until_entered(pool, old)
        pool.expect_service()
        self.assertTrue(is_retired(pool, new))
        self.assertFalse(is_retired(pool, old))
        pool.judge()

    def test_hosts_that_each_have_a_store_of_their_own_are_refused(self) -> None:
        pool = self.use(Pool(servers=2, etcd=False))
        pool.start()
        cause = "site-0 uses another store"
        pool.expect("each names the cause", lambda: all(cause in server.log() for server in pool.servers))
        self.assertFalse(pool.allow_service(0.3, 1))

    def test_store_is_restored_from_before_both_holders_were_replaced(self) -> None:
        """Nobody who is left has heard of the replacements, so `advance` makes the old hosts no witnesses."""
        pool = self.serving(Pool(servers=2, etcd=True))
        assert pool.etcd
        olds = list(pool.servers)
        pool.unplug(pool.upper, *olds)
        snapshot, version = pool.etcd.snapshot(), pool.map_version()
        since = now()
        news = [replace(pool, old) for old in olds]
        pool.serve()
        pool.destroy(pool.site, *news)
        pool.etcd.restore(snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        pool.command("advance", version)
        for old in olds:
            bring_back(pool, old)
        pool.plug(pool.upper)
        pool.start(pool.site)
        pool.expect_service()
        self.assertTrue([ack for ack in pool.judge(named_loss_from=0).missing() if ack.time > since])

    def test_advance_under_load_loses_nothing_and_pages_nobody(self) -> None:
        pool = self.serving(Pool(etcd=True))
        before = {server: lives_raised(server) for server in pool.servers}
        pool.command("advance", pool.map_version())
        pool.expect("each takes a new life", lambda: all(lives_raised(s) > n for s, n in before.items()))
        pool.expect_service(200)
        pool.power_off(pool.site)
        pool.start()
        pool.expect_service()
        self.assertEqual(pool.judge().unsettled_ends(), [])
