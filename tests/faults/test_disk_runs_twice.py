"""A virtual machine is taken for dead, and started again from its disk while it still runs."""

import shutil
from unittest.mock import patch

from harness import FaultTest, Node, Pool, now


def twin_of(pool: Pool, old: Node) -> Node:
    twin = pool.replace(old)
    shutil.copy(old.folder / f"{old.name}.id", twin.folder)
    return twin


class DiskRunsTwice(FaultTest):
    def test_server_runs_twice_and_the_first_keeps_hearing_another_site(self) -> None:
        pool = self.serving(Pool(servers=2, sites=2))
        (old, other), (site, far_site) = pool.servers, pool.sites
        old.may_exit = True
        pool.power_off(pool.upper)
        pool.cut([far_site], [other])
        pool.cut([old], [other, site], one_way=True)
        twin = twin_of(pool, old)
        pool.cut([twin], [far_site], one_way=True)
        # On its side of the split, the address is still the first one's.
        far_site.host.run("ip", "neigh", "replace", old.host.address, "lladdr", old.host.mac, "dev", "eth0")
        pool.start(twin)
        pool.serve(50, site)
        # The far site has one server, so it never has sent all.
        with patch.object(pool, "sites", [site]):
            pool.until_spooled()
        pool.power_off(site, twin, other)
        pool.network.give_address(old.host)
        pool.network.heal()
        since = now()
        pool.start(pool.upper, site)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.start(other)
        pool.kill(old)
        pool.start(old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_server_runs_twice_and_the_first_keeps_hearing_another_domain(self) -> None:
        pool = self.serving(Pool())
        (old, other, far), site = pool.servers, pool.site
        old.may_exit = True
        pool.power_off(pool.upper)
        pool.cut([far], [other, site])
        pool.cut([old], [other, site], one_way=True)
        twin = twin_of(pool, old)
        pool.cut([twin], [far], one_way=True)
        far.host.run("ip", "neigh", "replace", old.host.address, "lladdr", old.host.mac, "dev", "eth0")
        pool.start(twin)
        pool.serve()
        pool.until_spooled()
        pool.power_off(site, twin, other)
        pool.network.give_address(old.host)
        pool.network.heal()
        since = now()
        pool.start(pool.upper, site)
        pool.allow(0.3, lambda: pool.upper.count("end", since=since))
        pool.start(other)
        pool.kill(old)
        pool.start(old)
        pool.judge(may_alarm=True, may_be_late=True)
