"""A server is ready, and a drain is done, only when each site that runs has confirmed the change."""

from functools import partial

from harness import FaultTest, Node, Pool
from harness.growth import apply, expect_all_follow, expect_all_served, join, sharing


def is_ready(node: Node) -> bool:
    return node.get("/readyz")[0] == 200


class ConfirmedDrains(FaultTest):
    def test_rolling_restart_names_the_site_whose_roll_lacks_a_server(self) -> None:
        pool = self.serving(Pool(etcd=True))
        first, second = pool.servers[:2]
        pool.drain(first)
        pool.until_map_is_read(pool.upper)
        pool.stop(first)
        pool.start(first)
        heal = pool.cut_from_etcd(pool.upper)
        pool.add(first)
        pool.expect("it says whom it awaits", lambda: "site-0 to confirm a roll that has it" in first.log())
        self.assertFalse(is_ready(first))
        pool.command("drain", second)
        pool.expect("so does the next", lambda: "it waits for site-0 to move away" in second.log())
        drain = pool.command("drain", second, "--wait", 1, check=False)
        self.assertEqual(drain.status, 3)
        self.assertIn("It waits for site-0", drain.output)
        pool.expect_service()
        heal()
        pool.expect("the first is ready", lambda: is_ready(first))
        pool.drain(second)
        pool.expect_service()
        pool.judge()

    def test_rolling_restart_ends_while_a_site_is_down(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        pool.stop(pool.sites[1])
        for server in pool.servers:
            pool.drain(server)
            pool.stop(server)
            pool.start(server)
            pool.add(server)
            pool.expect(f"{server} is ready", partial(is_ready, server))
        pool.start(pool.sites[1])
        pool.expect_service()
        pool.judge()

    def test_server_drains_though_its_site_hears_nothing(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2))
        deaf, sound = pool.sites
        sound.turn(load=0)
        before = {server: server.metric("code_blocks_decoded_total") for server in pool.servers}
        pool.serve(200, deaf)
        owner = max(pool.servers, key=lambda one: one.metric("code_blocks_decoded_total") - before[one])
        sound.turn(load=0.3)
        heal = pool.cut(pool.servers + pool.uppers, [deaf], one_way=True)
        ran = pool.command("drain", owner, "--wait", 60, check=False)
        self.assertEqual(ran.status, 0, ran.output)
        pool.stop(owner)
        pool.expect_service(50, sound)
        heal()
        pool.expect_service()
        pool.judge()

    def test_server_asks_the_site_while_the_upper_node_is_away(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        drained, restarted = pool.servers[:2]
        pool.drain(drained)
        pool.kill(pool.upper, restarted)
        pool.start(restarted)
        pool.add(drained)
        pool.expect("the one in the site's roll is ready", lambda: is_ready(restarted))
        pool.expect("the other is not", lambda: "site-0 to confirm a roll that has it" in drained.log())
        self.assertFalse(is_ready(drained))
        pool.start(pool.upper)
        pool.expect("it is ready", lambda: is_ready(drained))
        pool.judge()

    def test_upper_drain_names_the_site_that_answers_no_heir(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        leaving, heir = pool.uppers
        heal = pool.cut([heir], [pool.site])
        pool.command("drain", leaving)
        pool.expect("it says whom it awaits", lambda: "site-0 to answer another upper node" in leaving.log())
        drain = pool.command("drain", leaving, "--wait", 1, check=False)
        self.assertEqual(drain.status, 3)
        self.assertIn("It waits for site-0", drain.output)
        heal()
        pool.drain(leaving)
        pool.expect_service()
        pool.judge()

    def expect_rolling_restart_beside_a_site_that_never_ran(self, pool: Pool) -> None:
        self.serving(pool)
        nodes = pool.servers[:2] + (pool.uppers if len(pool.uppers) > 1 else [])
        site = pool.add_host("site")
        apply(pool)
        expect_all_follow(pool)
        pool.allow(0.3)
        for node in nodes:
            pool.drain(node)
            pool.stop(node)
            pool.start(node)
            pool.add(node)
            pool.expect(f"{node} is ready", partial(is_ready, node))
        join(pool, site)
        expect_all_served(pool)
        pool.judge()

    def test_rolling_restart_ends_before_an_applied_site_is_added(self) -> None:
        self.expect_rolling_restart_beside_a_site_that_never_ran(Pool(servers=4))

    def test_rolling_restart_with_shared_storage_ends_before_an_applied_site_is_added(self) -> None:
        self.expect_rolling_restart_beside_a_site_that_never_ran(sharing(Pool(servers=4, sites=2, uppers=2)))
