"""An upper node that has no site can drain, and after a power cut gets ready or names the true cause."""

from harness import FaultTest, Pool
from harness.growth import grow, sharing


class SpareUpper(FaultTest):
    def cut_the_power(self, pool: Pool) -> None:
        for first in pool.uppers, pool.servers, pool.nodes:
            pool.power_off(*pool.nodes)
            pool.start(*first)
            pool.until("they answer", lambda: all(node.metrics() for node in pool.running()))
            pool.start()
            pool.expect_service()
            pool.expect("all are ready", lambda: all(node.get("/readyz")[0] == 200 for node in pool.nodes))

    def test_upper_node_whose_site_has_moved_is_ready_after_a_power_cut(self) -> None:
        pool = self.serving(sharing(Pool(sites=2, uppers=2, etcd=True)))
        pool.command("move", pool.sites[1], pool.upper, "--wait", 60)
        self.cut_the_power(pool)

    def test_upper_node_blames_no_server_while_all_wait_for_a_site_to_tell_the_time(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(*pool.nodes)
        pool.start(*pool.servers, pool.upper)
        only_cause = "upper-0: it waits for a peer to tell it the time\n"
        pool.expect("it names the true cause alone", lambda: pool.upper.get("/readyz")[1] == only_cause)

    def test_upper_node_that_has_no_site_drains_and_is_dealt_none(self) -> None:
        pool = self.serving(Pool(sites=3, etcd=True))
        (idle,) = grow(pool, "upper")
        pool.command("drain", idle)
        pool.expect("it drains", lambda: "drained" in pool.command("status").output)
        pool.expect("it is not ready", lambda: "out of service" in idle.get("/readyz")[1])
        grow(pool, "site")
        self.assertIn("upper-1 has no site", pool.command("status").output)
