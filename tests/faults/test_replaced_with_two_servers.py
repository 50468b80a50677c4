"""A replaced site gets no ACK for a block that is then lost, though two servers never heard the other."""

from unittest.mock import patch

from harness import FaultTest, Pool, run
from harness.network import NOWHERE
from test_retired_folders import until_entered


class ReplacedWithTwoServers(FaultTest):
    def test_replaced_site_is_served_by_two_servers_that_never_heard_the_other(self) -> None:
        pool = self.serving(Pool(servers=4))
        old, mates = pool.site, pool.servers[2:]
        rack = [node.host for node in (old, *mates)]
        # The three still hear each other, and cannot learn that the address has moved.
        run("ip", "link", "add", "name", "rack", "mtu", 9000, "up", "type", "bridge")
        for host in rack:
            run("ip", "link", "set", "dev", host.name, "master", "rack")
        pool.until_synced()
        announce = pool.network.announce
        with patch.object(
            pool.network, "announce", lambda: announce(h for h in pool.network.hosts if h not in rack)
        ):
            new = pool.replace(old)
        old.may_exit = new.may_exit = True
        # What the replacement sends to those servers is lost, and their frames still go to the old host.
        for mate in mates:
            new.host.run("ip", "neigh", "replace", mate.host.address, "lladdr", NOWHERE, "dev", "eth0")
        pool.start(new)
        pool.serve(200, new)
        pool.plug(old, *mates)
        pool.allow_service(0.3, 200, old)
        pool.kill(old)
        pool.network.give_address(new.host)
        pool.expect_service()
        pool.promise_patience_s = 5
        pool.judge(may_be_late=True)

    def test_site_and_two_servers_are_replaced_and_serve_on_in_their_rack(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        for node in pool.site, *pool.servers:
            until_entered(pool, node)
        old = [pool.site, *pool.servers[2:]]
        run("ip", "link", "add", "name", "rack", "mtu", 9000, "up", "type", "bridge")
        for node in old:
            run("ip", "link", "set", "dev", node.host.name, "master", "rack")
            node.may_exit = True
        pool.until_synced()
        announce = pool.network.announce
        rack = [node.host for node in old]
        with patch.object(
            pool.network, "announce", lambda: announce(h for h in pool.network.hosts if h not in rack)
        ):
            new = [pool.replace(node) for node in old]
        pool.start(*new)
        pool.serve(200, pool.site)
        pool.serve(200, old[0])
        pool.quiet()
        self.assertTrue(pool.ledger().missing())
        pool.expect("a page says who is awaited", pool.pages)
        pool.stop(*new)
        pool.plug(*old)
        for node in old:
            pool.network.give_address(node.host)
        pool.expect("the rack stops", lambda: not any(node.is_running for node in old))
        self.assertEqual([node.reap() for node in old], [4, 4, 4])
        for node in new:
            pool.network.give_address(node.host)
        pool.start(*new)
        pool.judge(may_alarm=True, may_be_late=True)
