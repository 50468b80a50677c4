"""Faults that cost only time."""

from harness import FaultTest, Pool, now


class OrdinaryFaults(FaultTest):
    def test_each_node_crashes_in_turn(self) -> None:
        pool = self.serving(Pool())
        for node in pool.nodes:
            pool.kill(node)
            pool.start(node)
            pool.expect_service()
        since = now()
        pool.expect("the downlink is aired", lambda: pool.site.count("air", since=since) > 20)
        pool.judge()

    def test_every_copy_but_the_sites_is_destroyed(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.upper)
        pool.serve()
        pool.destroy(*pool.servers)
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_server_is_drained_cut_off_and_replaced(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.servers[0]
        pool.drain(old)
        pool.unplug(old)
        pool.start(pool.replace(old))
        pool.command("add", old)
        pool.until_map_is_read(*pool.servers, pool.upper)
        pool.cut([pool.servers[1]], [*pool.servers, pool.site, pool.upper])
        pool.expect_service(200)
        pool.judge()
