"""While one upper node is healthy, it ends up with each site."""

from harness import FaultTest, Pool, now
from harness.growth import apply, expect_all_served, join, sharing, stop_all
from harness.pool import REPLACED

SHARED = {"pool.shared_storage": "true"}


class AbsentUpper(FaultTest):
    def test_site_of_an_upper_node_that_never_starts_is_served(self) -> None:
        pool = self.use(sharing(Pool(sites=2, uppers=2, etcd=True, settings=SHARED)))
        pool.start(*pool.servers, *pool.sites, pool.uppers[0])
        pool.command("init", "--wait", int(pool.patience_s))
        pool.serve(50, pool.sites[0])
        pool.expect_service(50, pool.sites[1])
        pool.start(pool.uppers[1])
        pool.expect("it gets its site", lambda: pool.uppers[1].metric("sites_serving") == 1)
        pool.expect_service()
        pool.judge()

    def test_upper_node_with_storage_of_its_own_is_refused_where_all_share(self) -> None:
        pool = self.use(Pool(sites=2, uppers=2, etcd=True, settings=SHARED))
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.expect("it exits", lambda: not pool.upper.is_running)
        self.assertIn("does not share its storage", pool.upper.log())

    def test_applied_site_waits_for_its_upper_node_with_storage_of_its_own(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        site, upper = pool.add_host("site"), pool.add_host("upper")
        upper.knobs["shared"] = ""
        apply(pool)
        pool.allow(0.2)
        self.assertIn("upper-2 has sites 2", pool.command("status").output)
        join(pool, site, upper)
        pool.command("init", site)
        expect_all_served(pool)
        pool.expect("its own application has the blocks", lambda: upper.count("deliver") > 20)

    def test_adopt_says_how_a_node_gets_its_site_out_of_the_shared_storage(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        holder, upper = pool.uppers
        pool.drain(upper)
        pool.stop(upper)
        pool.add(upper)
        upper.knobs["shared"], upper.may_exit = "", True

        def expect_refusal() -> None:
            pool.start(upper)
            pool.expect("it is refused", lambda: not upper.is_running)
            self.assertEqual(upper.reap(), REPLACED)

        expect_refusal()
        pool.until("the holder wipes that", lambda: "refused" not in pool.command("status").output)
        ran = pool.command("adopt", upper, "--empty", check=False)
        self.assertIn("upper-0 has taken site-1 into the shared storage", ran.output)
        stop_all(pool)
        pool.start(*pool.servers)
        expect_refusal()
        pool.command("adopt", upper, "--empty")
        pool.start(upper)
        pool.expect("it has the site", lambda: upper.metric("sites_held") == 1)
        pool.start(holder, *pool.sites)
        since = now()
        pool.expect("it gets the blocks", lambda: len(upper.records("deliver", since=since)) > 20)
