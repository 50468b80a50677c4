"""A route that is too narrow for a moment costs only that moment (P11, P79)."""

from harness import FaultTest, Pool
from harness.network import ip

FULL_PACKETS = {"carrier.prbs": 273}


class NarrowRoute(FaultTest):
    def after_a_narrow_moment(self) -> Pool:
        pool = self.use(Pool(settings=FULL_PACKETS))
        pool.site.turn(prbs=60, load=0.1)
        router = pool.network.add_host("router")
        pool.network.announce()
        for setting in "ip_forward=1", "conf.all.send_redirects=0", "conf.eth0.send_redirects=0":
            router.run("sysctl", f"net.ipv4.{setting}")
        site = pool.site.host
        for office in (node.host for node in [*pool.servers, pool.upper]):
            ip(f"route add {site.address} via {router.address}", namespace=office.name)
            ip(f"route add {office.address} via {router.address}", namespace=site.name)
        pool.start()
        pool.serve()

        narrow = [f"{node.host.address} dev eth0 mtu 1500" for node in pool.nodes]
        ip(*(f"route add {route}" for route in narrow), namespace=router.name)
        pool.allow(0.3)
        ip(*(f"route del {route}" for route in narrow), namespace=router.name)
        return pool

    def test_site_is_served_after_a_narrow_route(self) -> None:
        pool = self.after_a_narrow_moment()
        pool.expect_service()
        pool.judge()

    def test_office_restarts_after_a_narrow_route(self) -> None:
        pool = self.after_a_narrow_moment()
        office = [*pool.servers, pool.upper]
        pool.kill(*office)
        pool.start()
        pool.expect("they answer", lambda: all(node.metrics() for node in office))
        pool.expect_service()

    def test_narrow_card_is_refused_with_the_address_on_loopback(self) -> None:
        server = self.use(Pool()).servers[0]
        host = server.host
        ip(
            "link set eth0 mtu 1500",
            f"addr del {host.address}/24 dev eth0",
            f"addr add {host.address}/32 dev lo",
            f"route add default dev eth0 src {host.address}",
            namespace=host.name,
        )
        ran = host.run(*server.command(), "--dry-run", check=False)
        self.assertEqual(ran.status, 2, ran.output)
        self.assertIn("takes 1500", ran.output)
