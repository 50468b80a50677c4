"""An upper node needs its application and the map's store to start, and says so."""

from harness import FaultTest, Pool, growth, now, run


class AwaitedTurn(FaultTest):
    def expect_deliveries(self, pool: Pool) -> None:
        pool.expect("it delivers", lambda: pool.upper.count("deliver", since=pool.upper.started) > 50)
        self.assertEqual(pool.upper.metric("awaits_turn"), 0)
        pool.judge()

    def dry_run(self, pool: Pool) -> tuple[int, str]:
        ran = pool.upper.host.run(*pool.upper.command(), "--dry-run", check=False)
        return ran.status, ran.output

    def test_application_does_not_sync_its_first_turn(self) -> None:
        pool = self.use(Pool())
        pool.upper.turn(sync_slots=0)
        pool.start()
        pool.expect("it shows that it waits", lambda: pool.upper.metric("awaits_turn"))
        pool.upper.turn(sync_slots=4)
        self.expect_deliveries(pool)

    def test_upper_node_restarts_while_the_store_is_away(self) -> None:
        pool = self.serving(Pool(etcd=True))
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(pool.upper)
        first_life = len(pool.upper.log())
        pool.start(pool.upper)
        cause = "needs to start: cannot use etcd at"
        pool.expect("the log says why it waits", lambda: cause in pool.upper.log()[first_life:])
        pool.expect_service()
        self.assertEqual(pool.upper.metric("awaits_turn"), 1)
        pool.etcd.start()
        self.expect_deliveries(pool)

    def test_site_reboots_while_the_store_is_away(self) -> None:
        pool = self.serving(Pool(etcd=True))
        assert pool.etcd
        pool.etcd.stop()
        pool.power_off(pool.site)
        since = now()
        pool.start(pool.site)
        # A backup from before its run would pass for the latest.
        pool.allow_service(0.3, 1)
        self.assertEqual(pool.site.count("pass", since=since), 0)
        pool.etcd.start()
        pool.expect_service()
        pool.judge()

    def test_upper_node_serves_once_its_folder_can_be_written(self) -> None:
        pool = self.use(Pool(settings={"history.mb": "off"}, etcd=False))
        upper = pool.upper
        for node in *pool.servers, pool.site:
            node.folder = pool.folder
        # They share the folder, and only this host's mount of it is read-only.
        run("mount", "--bind", pool.folder, upper.folder)
        run("mount", "-o", "remount,bind,ro", upper.folder)
        pool.start()
        pool.expect("it says why it waits", lambda: "needs to start" in upper.log())
        self.assertRegex(upper.log(), "needs to start.*Read-only file system")
        run("mount", "-o", "remount,bind,rw", upper.folder)
        self.expect_deliveries(pool)

    def test_dry_run_foresees_that_the_store_is_away(self) -> None:
        pool = self.use(Pool(rig=["upper"], etcd=True))
        assert pool.etcd
        self.assertEqual(self.dry_run(pool)[0], 0)
        pool.etcd.stop()
        status, output = self.dry_run(pool)
        self.assertEqual(status, 2)
        self.assertIn("could not take its turn", output)

    def test_dry_run_foresees_that_the_store_is_read_only(self) -> None:
        pool = self.use(Pool(rig=["upper"], etcd=False))
        run("mount", "--bind", "-o", "ro", pool.upper.folder, pool.upper.folder)
        status, output = self.dry_run(pool)
        self.assertEqual(status, 2)
        self.assertRegex(output, "could not take its turn.*Read-only file system")

    def test_upper_node_that_has_no_site_yet_gets_ready(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        (upper,) = growth.grow(pool, "upper")
        pool.expect("it is ready", lambda: upper.get("/readyz") == (200, "ok\n"))
        self.assertEqual([node.metric("bad_messages_total") for node in (upper, *pool.sites)], [0, 0, 0])
