"""A host that the store has never heard of does not outrank the one that has replaced it."""

from harness import FaultTest, Pool
from test_replaced_nodes import bring_back, replace
from test_retired_folders import is_retired, until_entered


class UnenteredFolder(FaultTest):
    def test_host_that_never_reached_the_store_returns_beside_its_replacement(self) -> None:
        pool = Pool(etcd=True)
        old = pool.servers[2]
        heal = pool.cut_from_etcd(old)
        self.serving(pool)
        new = replace(pool, old)
        new.may_exit = True
        until_entered(pool, new)
        heal()
        bring_back(pool, old)
        pool.until("a folder is retired", lambda: is_retired(pool, old) or is_retired(pool, new))
        self.assertFalse(is_retired(pool, new), "the replacement was retired by the host that it replaced")
