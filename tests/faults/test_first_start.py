"""A pool that finds nothing on any disk may have lost them all, so only `ranpool pool init` creates one."""

import shutil

from harness import FaultTest, Node, Pool, edit
from harness.growth import apply, expect_all_follow, join, sharing, stop_all
from harness.system import ROOT

COULD_NOT_RUN = 3


class FirstStart(FaultTest):
    def expect_waiting(self, pool: Pool, *uppers: Node) -> None:
        pool.expect(f"{uppers} wait", lambda: all(upper.metric("awaits_init") for upper in uppers))
        pool.expect("the status says so", lambda: "ranpool pool init" in pool.command("status").output)

    def init(self, pool: Pool, *nodes: Node) -> str:
        return pool.command("init", *nodes, "--wait", int(pool.patience_s)).output

    def test_new_pool_serves_nobody_until_it_is_created(self) -> None:
        pool = self.use(Pool(one_host=True, init=False))
        pool.start()
        self.expect_waiting(pool, pool.upper)
        pool.expect("its log names the command", lambda: "ranpool pool init" in pool.upper.log())
        self.assertIn("ranpool pool init", pool.upper.get("/readyz")[1])
        self.assertFalse(pool.allow_service(0.3, 1))
        # No other word creates it.
        self.assertIn("ranpool pool init", pool.command("adopt", "--empty", check=False).output)
        pool.command("add", pool.site, pool.upper)
        pool.kill(pool.upper)
        pool.start()
        self.expect_waiting(pool, pool.upper)
        self.assertIn("Admitted as new: upper-0 (sites 0)", self.init(pool))
        pool.expect_service()
        self.assertIn("Not new", self.init(pool))
        self.assertNotIn("ranpool pool init", pool.command("status").output)
        pool.judge()

    def test_init_names_the_upper_node_that_it_misses_and_is_given_again(self) -> None:
        pool = self.use(Pool(sites=2, uppers=2, init=False))
        pool.start(*pool.servers, *pool.sites, pool.upper)
        self.init(pool, pool.upper)
        ran = pool.command("init", "--wait", 0.2, check=False)
        self.assertEqual(ran.status, COULD_NOT_RUN)
        self.assertRegex(ran.output, r"missing .*: upper-1 \(sites 1\)\.")
        # The word was for those that waited then.
        pool.start()
        self.expect_waiting(pool, pool.uppers[1])
        self.init(pool)
        pool.expect_service()
        pool.judge()

    def test_each_upper_node_of_a_wiped_pool_waits(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2))
        assert pool.etcd
        pool.destroy(*pool.nodes)
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.start()
        self.expect_waiting(pool, *pool.uppers)
        self.assertFalse(pool.allow_service(0.3, 1))

    def test_copy_of_the_store_from_the_moment_of_init_admits_no_wiped_ledger(self) -> None:
        pool = self.use(Pool(one_host=True, init=False))
        pool.start()
        self.expect_waiting(pool, pool.upper)
        pool.pause(pool.upper)
        self.assertIn("Admitted", pool.command("init", "--wait", 0, check=False).output)
        copy = shutil.copytree(pool.folder, ROOT / "copy")
        pool.resume(pool.upper)
        pool.serve()
        pool.power_off(*pool.nodes)
        shutil.rmtree(pool.upper.host.disk)
        shutil.copytree(copy, pool.folder)
        pool.start()
        self.expect_waiting(pool, pool.upper)
        self.assertFalse(pool.allow_service(0.3, 1))

    def test_init_admits_no_empty_ledger_for_a_site_that_has_a_turn(self) -> None:
        pool = self.serving(Pool())
        pool.destroy(pool.upper)
        pool.upper.may_exit = True
        for _ in range(2):
            pool.start(pool.upper)
            pool.expect("it is refused", lambda: not pool.upper.is_running)
            self.assertEqual(pool.upper.reap(), 4)
            self.assertNotIn("Admitted", self.init(pool))

    def test_upper_nodes_that_share_storage_wait_for_init(self) -> None:
        pool = self.use(sharing(Pool(sites=2, uppers=2, init=False)))
        pool.start()
        self.expect_waiting(pool, *pool.uppers)
        self.assertFalse(pool.allow_service(0.3, 1))
        self.init(pool)
        pool.expect_service()
        pool.judge()

    def test_site_that_is_applied_holds_up_no_restart_and_is_created_by_add(self) -> None:
        pool = self.use(Pool(init=False))
        pool.start()
        self.init(pool)
        pool.serve()
        site = pool.add_host("site")
        apply(pool)
        expect_all_follow(pool)
        pool.kill(pool.upper)
        pool.start(pool.upper)
        pool.expect_service(50, pool.site)
        self.assertEqual(pool.upper.metric("awaits_init"), 0)
        self.assertIn("Admitted", pool.command("add", f"{site.name}={site.address}").output)
        pool.start(site)
        pool.expect_service(50, site)
        pool.judge()

    def test_spare_site_moves_before_it_is_created(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, spare_sites=1)))
        spare = pool.sites[1]
        moved = pool.command("move", spare, pool.upper, "--wait", int(pool.patience_s), check=False)
        self.assertIn("upper-0 has sites 0-1", moved.output)
        pool.stop(pool.uppers[1])
        join(pool, spare)
        pool.expect_service(50, spare)
        pool.judge()

    def test_pool_that_has_served_restarts_with_the_keys_of_release_0_7_1(self) -> None:
        pool = self.serving(Pool(one_host=True))
        stop_all(pool)
        edit(pool.folder / "network.yaml", "^time_scale:", "new_until_ns: 0\ntime_scale:")
        edit(pool.folder / "pool-turns.json", '"number":', '"follows_wipe":true,"number":')
        pool.start()
        pool.expect_service()
        pool.judge()
