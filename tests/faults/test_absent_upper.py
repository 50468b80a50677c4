"""While one upper node is healthy, it ends up with each site."""

from harness import FaultTest, Pool, open_bug
from harness.growth import sharing


class AbsentUpper(FaultTest):
    @open_bug("H852")
    def test_site_of_an_upper_node_that_never_starts_is_served(self) -> None:
        pool = self.use(sharing(Pool(sites=2, uppers=2, etcd=True)))
        pool.start(*pool.servers, *pool.sites, pool.uppers[0])
        pool.serve(50, pool.sites[0])
        pool.expect_service(50, pool.sites[1])
