"""While one upper node is healthy, it ends up with each site."""

from harness import FaultTest, Pool
from harness.growth import sharing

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
