"""A DU's host has only its site's key."""

from harness import FaultTest, Pool, now, open_bug
from harness.keys import STEPS, copy_to, give_own_keys, keys, rejected


class DuKeys(FaultTest):
    def of_dus(self) -> Pool:
        pool = Pool(sites=2, uppers=2, dus=True, etcd=True, settings={"pool.dus": "true"})
        give_own_keys(*pool.servers, *pool.sites)
        for site, upper in zip(pool.sites, pool.uppers, strict=True):
            upper.keys = site.keys
        return self.serving(pool)

    def test_revoking_a_dus_site_shuts_its_host_out(self) -> None:
        pool = self.of_dus()
        site, upper = pool.sites[1], pool.uppers[1]
        keys(pool, "revoke", site.name)
        copy_to(*pool.servers)
        pool.until("the servers know", lambda: all(one.metric("key_version") for one in pool.servers))
        pool.expect("so is its upper node", lambda: "hears no server" in upper.get("/readyz")[1])
        since = now()
        pool.expect_service(50, pool.site)
        self.assertEqual(site.count("pass", "air", since=since), 0)
        copy_to(site)
        keys(pool, "status", "--wait", "60")
        pool.expect_service()
        pool.judge()

    def test_dus_keys_are_rotated_through_restarts(self) -> None:
        pool = self.of_dus()
        victims = [pool.servers[0]], [pool.site, pool.upper], [pool.uppers[1]]
        for step, nodes in zip(STEPS, victims, strict=True):
            keys(pool, step)
            copy_to(*pool.servers, *pool.sites)
            pool.kill(*nodes)
            pool.start()
            keys(pool, "status", "--wait", "60")
            pool.expect_service()
        for node in pool.nodes:
            self.assertEqual((rejected(node), node.metric("bad_messages_total")), (0, 0), node)
        pool.judge()

    def test_dus_follow_a_server_that_has_forgotten_its_lives(self) -> None:
        pool = self.of_dus()
        server = pool.servers[0]
        pool.kill(server)
        pool.start()
        pool.expect("it is ready", lambda: server.get("/readyz")[0] == 200)
        pool.destroy(server)
        give_own_keys(server)
        server.host.set_clock(-3600)
        pool.start()
        pool.expect("it is ready again", lambda: server.get("/readyz")[0] == 200)
        pool.command("drain", pool.servers[1], "--wait", "60")
        pool.expect_service()
        pool.judge()

    @open_bug("S1100")
    def test_dus_host_removes_no_other_site(self) -> None:
        pool = self.of_dus()
        ran = pool.command("remove", pool.site, "--force", on=pool.uppers[1], check=False)
        self.assertNotEqual(ran.status, 0, "what a DU needs of the store lets it remove another")
