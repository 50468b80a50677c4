"""Servers that lose their multicast groups cost only time (P11, P46)."""

from harness import FaultTest, Pool, run
from harness.network import ip

MULTICAST = ("--multicast", "239.192.0.0:20000")


class MulticastLoss(FaultTest):
    def test_servers_interfaces_are_made_anew(self) -> None:
        pool = self.serving(Pool(configure=MULTICAST))
        for server in pool.servers:
            server.may_exit = True
            ip(f"link del dev {server.host.name}")
            pool.network.make_interface(server.host)
            pool.network.announce()
        acked = pool.site.count("pass")

        def is_served() -> bool:
            # As their units would.
            if ended := [server for server in pool.servers if not server.is_running]:
                pool.start(*ended)
            return pool.site.count("pass") > acked + 200

        pool.expect("the site is served", is_served)
        pool.judge()

    def test_sites_stay_away_from_servers_without_multicast(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, configure=MULTICAST))
        owner = max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total"))
        run("bridge", "link", "set", "dev", owner.host.name, "mcast_flood", "off")

        def changes() -> float:
            return sum(site.metric("pair_changes_total") for site in pool.sites)

        before = changes()
        pool.until("a site leaves it", lambda: changes() > before)

        def is_settled() -> bool:
            first = changes()
            pool.allow(0.15)
            return changes() - first < 10

        pool.expect("the sites keep their pairs for 300 slots", is_settled)
        pool.expect_service()
        pool.judge()
