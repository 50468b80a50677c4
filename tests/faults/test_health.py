"""/readyz says whether a node takes part in the pool, and /healthz blames it for no fault of others."""

from harness import FaultTest, Node, Pool, run
from harness.growth import sharing

OK = 200, "ok\n"


class Health(FaultTest):
    def expect_unready(self, pool: Pool, node: Node, cause: str) -> None:
        def says_so() -> bool:
            status, text = node.get("/readyz")
            return status == 503 and f"{node.name}: {cause}" in text

        pool.expect(f"{node} says that {cause}", says_so)
        self.assertEqual(node.get("/healthz"), OK)

    def expect_all_ready(self, pool: Pool) -> None:
        pool.expect("all are ready", lambda: all(node.get("/readyz") == OK for node in pool.nodes))

    def test_nodes_are_ready_only_once_they_can_serve(self) -> None:
        pool = self.use(Pool(etcd=True))
        pool.start(pool.servers[0])
        self.expect_unready(pool, pool.servers[0], "it has not talked with another node yet")
        heal = pool.cut_from_etcd(pool.upper)
        pool.start()
        self.expect_unready(pool, pool.upper, "it waits for its ledgers or the map's store")
        self.expect_unready(pool, pool.site, "it waits for its upper node")
        heal()
        self.expect_all_ready(pool)
        pool.expect_service()
        pool.judge()

    def test_server_is_not_ready_while_it_is_drained_or_unplugged(self) -> None:
        pool = self.serving(Pool(etcd=True))
        server = pool.servers[0]
        pool.drain(server)
        self.expect_unready(pool, server, "it is out of service")
        pool.add(server)
        self.expect_all_ready(pool)
        pool.unplug(server)
        self.expect_unready(pool, server, "it hears no other node")
        pool.plug(server)
        self.expect_all_ready(pool)
        pool.judge()

    def test_site_and_upper_node_are_not_ready_without_a_server(self) -> None:
        pool = self.serving(Pool())
        heal = pool.cut([pool.site, pool.upper], pool.servers)
        for node in pool.site, pool.upper:
            self.expect_unready(pool, node, "it hears no server")
        heal()
        self.expect_all_ready(pool)

    def test_server_whose_folder_is_not_entered_is_not_ready(self) -> None:
        pool = self.serving(Pool(servers=3))
        old = pool.servers[0]
        pool.stop(old)
        pool.unplug(old)
        new = pool.replace(old)
        heal = pool.cut_from_etcd(new)
        pool.start(new)
        self.expect_unready(pool, new, "it refuses sites")
        heal()
        pool.expect("it is ready", lambda: new.get("/readyz") == OK)
        pool.judge()

    def test_server_is_ready_though_all_sites_of_one_shard_are_off(self) -> None:
        settings = {"pool.cores_per_server": 2, "pool.shards": 2}
        pool = self.serving(Pool(servers=3, sites=2, uppers=2, etcd=True, settings=settings))
        assert pool.etcd
        self.expect_all_ready(pool)
        pool.stop(pool.sites[1], pool.uppers[1])
        pool.etcd.stop()
        pool.allow(1.5)
        pool.expect("they are ready", lambda: all(node.get("/readyz") == OK for node in pool.servers))

    def test_server_that_nobody_hears_is_not_ready(self) -> None:
        pool = self.serving(Pool(servers=3))
        mute = pool.servers[0]
        self.expect_all_ready(pool)
        heal = pool.cut([mute], [node for node in pool.nodes if node is not mute], one_way=True)
        pool.expect("it is not ready", lambda: mute.get("/readyz")[0] == 503)
        heal()
        self.expect_all_ready(pool)

    def test_site_and_server_are_not_ready_while_no_second_server_runs(self) -> None:
        pool = self.serving(Pool(servers=2))
        pool.kill(pool.servers[1])
        for node in pool.site, pool.servers[0]:
            self.expect_unready(pool, node, "no server answers that could hold a copy")
        pool.start()
        self.expect_all_ready(pool)

    def test_drained_upper_node_is_not_ready(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        pool.drain(pool.upper)
        self.expect_unready(pool, pool.upper, "it is out of service")
        self.assertEqual(pool.upper.metric("out_of_service"), 1)
        pool.add(pool.upper)
        pool.expect("it is ready", lambda: pool.upper.get("/readyz") == OK)

    def test_server_tells_of_a_read_only_spool_before_it_is_needed(self) -> None:
        pool = self.use(Pool())
        server = pool.servers[0]
        server.options = ["--spool", server.host.small_disk("fast", 16)]
        run("mount", "-o", "remount,ro", server.options[1])
        pool.start(server)
        pool.expect("it counts errors", lambda: server.metric("spool_errors_total") > 1)
        pool.expect("it says why", lambda: "cannot keep the spool in" in server.log())

    def test_server_shows_the_limit_that_its_alert_goes_by(self) -> None:
        pool = self.use(Pool(settings={"pool.held_mb": 1, "pool.cores_per_server": 2}))
        pool.start(pool.servers[0])
        pool.expect("it shows it", lambda: pool.servers[0].metrics().get("held_limit_bytes") == 1 << 20)
