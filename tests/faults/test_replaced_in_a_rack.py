"""A node that is replaced while its whole rack is cut off does not carry on when the rack returns."""

from unittest.mock import patch

from harness import FaultTest, Node, Pool, now, run
from harness.network import NOWHERE
from test_retired_folders import until_entered


def cut_off(*rack: Node) -> None:
    """They still hear each other. `Pool.plug` brings them back."""
    run("ip", "link", "add", "name", "rack", "mtu", 9000, "up", "type", "bridge")
    for node in rack:
        run("ip", "link", "set", "dev", node.host.name, "master", "rack")


def replace_beside(pool: Pool, old: Node, mate: Node) -> Node:
    """The rack cannot learn that the address has moved."""
    cut_off(old, mate)
    pool.until_synced()
    announce = pool.network.announce
    rack = old.host, mate.host
    with patch.object(
        pool.network, "announce", lambda: announce(host for host in pool.network.hosts if host not in rack)
    ):
        new = pool.replace(old)
    old.may_exit = new.may_exit = True
    return new


class ReplacedInARack(FaultTest):
    def test_replaced_upper_node_returns_with_its_rack(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        old, mate = pool.upper, pool.sites[1]
        new = replace_beside(pool, old, mate)
        since = now()
        pool.start(new)
        pool.until("the replacement has blocks", lambda: new.count("deliver", since=since) > 200)
        since = now()
        pool.plug(old, mate)
        pool.network.give_address(old.host)
        pool.allow(0.3, lambda: not old.is_running)
        self.assertFalse(old.is_running, f"it runs on, and took {old.count('deliver', since=since)} blocks")
        pool.network.give_address(new.host)
        pool.expect_service()
        pool.judge()

    def test_replaced_server_returns_with_its_rack(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        old, mate = pool.servers[2:]
        until_entered(pool, old)
        new = replace_beside(pool, old, mate)
        pool.start(new)
        pool.until("the replacement runs", new.metrics)
        pool.allow(0.1)
        pool.plug(old, mate)
        pool.promise_patience_s = 5
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertTrue(new.is_running, "the replacement has stopped")

    def test_replaced_site_is_served_by_a_server_that_never_heard_the_other(self) -> None:
        pool = self.serving(Pool())
        old, mate = pool.site, pool.servers[2]
        new = replace_beside(pool, old, mate)
        # What the replacement sends to that server is lost, and its frames still go to the old host.
        new.host.run("ip", "neigh", "replace", mate.host.address, "lladdr", NOWHERE, "dev", "eth0")
        pool.start(new)
        pool.serve(200, new)
        pool.plug(old, mate)
        pool.allow_service(0.3, 200, old)
        pool.kill(old)
        pool.network.give_address(new.host)
        pool.expect_service()
        pool.promise_patience_s = 5
        pool.judge(may_be_late=True)
