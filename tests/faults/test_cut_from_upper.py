"""A site leaves servers that cannot deliver its blocks."""

from harness import FaultTest, Pool


class CutFromUpper(FaultTest):
    def test_upper_does_not_hear_a_sites_two_servers(self) -> None:
        pool = self.serving(Pool(servers=4))
        busiest = sorted(
            pool.servers, key=lambda one: -one.metric("held_blocks") - one.metric("busy_seconds_total")
        )
        pool.cut(busiest[:2], [pool.upper], one_way=True)
        pool.allow(0.5)
        pool.expect_service(100)
        pool.judge()

    def test_servers_restart_while_the_site_is_cut_off_and_its_upper_node_is_away(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(load=0.02)
        pool.kill(pool.upper)
        pool.unplug(pool.site)
        pool.kill(*pool.servers)
        pool.start(*pool.servers)
        pool.until("they are back", lambda: all(server.metrics() for server in pool.servers))
        pool.allow(0.15)
        pool.plug(pool.site)
        pool.expect_service(1)
        pool.start()
        pool.judge()

    def test_drained_site_is_called_back_while_its_upper_node_is_away(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.drain(pool.site)
        pool.kill(pool.upper)
        pool.add(pool.site)
        # A run that the ledger lacks could be lost whole, with no page.
        pool.expect("it says that it waits", lambda: pool.site.metric("joining"))
        self.assertFalse(pool.allow_service(0.2, 1))
        pool.start()
        pool.expect_service()
        pool.judge()
        self.assertEqual(pool.upper.records("end", "gap"), [])

    def test_mac_gives_blocks_up_while_the_upper_node_reaches_one_domain(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(gives_up_after=1)
        pool.start()
        pool.serve()
        heal = pool.cut([pool.upper], pool.servers[1:])
        # More than the users' windows hold.
        pool.expect_service(600)
        heal()
        pool.judge()
