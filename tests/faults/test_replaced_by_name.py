"""A node whose name was pointed at its replacement hands over its blocks, and exits with 4 (P55)."""

from harness import FaultTest, Node, Pool
from harness.pool import REPLACED


def publish(pool: Pool) -> None:
    pool.network.resolve({node.name: node.host for node in pool.servers + pool.sites})


def replace(pool: Pool, *old: Node) -> None:
    pool.unplug(*old)
    for node in old:
        node.may_exit = True
        new = pool.replace(node, moves=True)
        if not pool.etcd:
            new.folder = pool.folder
    publish(pool)
    pool.site.turn(load=0.3)
    pool.start()
    pool.serve(300)


class ReplacedByName(FaultTest):
    def named_pool(self, servers: int = 2, etcd: bool = True) -> Pool:
        """Without etcd, all share one folder."""
        pool = Pool(servers=servers, etcd=etcd)
        for node in [] if etcd else pool.nodes:
            node.folder = pool.folder
        for node in pool.servers + pool.sites:
            pool.list_by_name(node, node.name)
        publish(pool)
        self.serving(pool)
        self.until_entered(pool)
        return pool

    def until_entered(self, pool: Pool) -> None:
        def book() -> str:
            if pool.etcd:
                return pool.etcd.text(f"/turns/{pool.epoch_s}000000000")
            return (pool.folder / "pool-turns.json").read_text()

        ids = [(node.folder / f"{node.name}.id").read_text().strip() for node in pool.servers + pool.sites]
        pool.until("the store has their ids", lambda: all(one in book() for one in ids))

    def expect_retired(self, pool: Pool, old: Node) -> None:
        pool.expect("the old one exits", lambda: not old.is_running)
        self.assertEqual(old.status, REPLACED, old.log())
        pool.expect_service(200)

    def test_server_whose_name_has_moved_boots_with_the_last_copies(self) -> None:
        pool = self.named_pool()
        old, gone = pool.servers
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, old, gone)
        replace(pool, old, gone)
        self.until_entered(pool)
        pool.plug(old)
        pool.start(old)
        self.expect_retired(pool, old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_server_whose_name_has_moved_is_reconnected_with_the_last_copies(self) -> None:
        pool = self.named_pool()
        old, gone = pool.servers
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, gone)
        replace(pool, old, gone)
        self.until_entered(pool)
        pool.plug(old)
        self.expect_retired(pool, old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_site_whose_name_has_moved_boots(self) -> None:
        pool = self.named_pool()
        old = pool.site
        pool.power_off(old)
        replace(pool, old)
        self.until_entered(pool)
        pool.plug(old)
        pool.start(old)
        self.expect_retired(pool, old)
        pool.judge()

    def reconnect_on_a_shared_folder(self, kind: str) -> None:
        pool = self.named_pool(servers=3, etcd=False)
        old = pool.site if kind == "site" else pool.servers[0]
        pool.allow(2, (pool.folder / f"{old.name}.life").exists)
        replace(pool, old)
        pool.plug(old)
        self.expect_retired(pool, old)
        pool.judge(may_be_late=kind == "site")

    def test_replaced_site_is_reconnected_on_a_shared_folder(self) -> None:
        self.reconnect_on_a_shared_folder("site")

    def test_replaced_server_is_reconnected_on_a_shared_folder(self) -> None:
        self.reconnect_on_a_shared_folder("server")
