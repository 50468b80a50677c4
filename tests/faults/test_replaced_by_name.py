"""A node whose name was pointed at its replacement hands over its blocks, and exits with 4 (P55)."""

import shutil

from harness import FaultTest, Node, Pool, now
from harness.pool import REPLACED


def publish(pool: Pool) -> None:
    pool.network.resolve({node.name: node.host for node in pool.servers + pool.sites})


def replace(pool: Pool, *old: Node) -> None:
    pool.unplug(*old)
    files = [pool.folder / f"{node.name}.life" for node in old]
    lives = {file: file.read_text() for file in files if file.exists()}
    for node in old:
        node.may_exit = True
        new = pool.replace(node, moves=True)
        if not pool.etcd:
            new.folder = pool.folder
    publish(pool)
    pool.site.turn(load=0.3)
    pool.start()
    pool.serve(300)
    pool.until(
        "the folder has the new starts", lambda: all(file.read_text() != lives[file] for file in lives)
    )


class ReplacedByName(FaultTest):
    def named_pool(self, servers: int = 2, etcd: bool = True, own_spools: bool = False) -> Pool:
        """Without etcd, all share one folder."""
        pool = Pool(servers=servers, etcd=etcd)
        for node in [] if etcd else pool.nodes:
            node.folder = pool.folder
        for server in pool.servers if own_spools else []:
            server.other_command = [*server.command(), "--spool", server.host.disk]
        for node in pool.servers + pool.sites:
            pool.list_by_name(node, node.name)
        publish(pool)
        self.serving(pool)
        pool.until_entered(*pool.servers, *pool.sites)
        return pool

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
        pool.until_entered(*pool.servers, *pool.sites)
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
        pool.until_entered(*pool.servers, *pool.sites)
        pool.plug(old)
        self.expect_retired(pool, old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_site_whose_name_has_moved_boots(self) -> None:
        pool = self.named_pool()
        old = pool.site
        pool.power_off(old)
        replace(pool, old)
        pool.until_entered(*pool.servers, *pool.sites)
        pool.plug(old)
        pool.start(old)
        self.expect_retired(pool, old)
        pool.judge()

    def site_returns_with_the_last_copies(self, etcd: bool, crashes: bool) -> None:
        pool = self.named_pool(etcd=etcd)
        old = pool.site
        pool.allow(2, (old.state / f"{old.name}.life").exists)
        pool.leave_blocks_waiting()
        pool.power_off(*pool.servers)
        for server in pool.servers:
            shutil.rmtree(server.spool / server.name)
        if crashes:
            pool.kill(old)
        replace(pool, old)
        pool.until_entered(*pool.servers, *pool.sites)
        pool.plug(old)
        if crashes:
            pool.start(old)
        self.expect_retired(pool, old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_site_whose_name_has_moved_is_reconnected_with_the_last_copies(self) -> None:
        self.site_returns_with_the_last_copies(etcd=True, crashes=False)

    def test_site_whose_name_has_moved_restarts_with_the_last_copies(self) -> None:
        self.site_returns_with_the_last_copies(etcd=True, crashes=True)

    def test_site_whose_name_has_moved_restarts_on_a_shared_folder_with_the_last_copies(self) -> None:
        self.site_returns_with_the_last_copies(etcd=False, crashes=True)

    def test_server_whose_name_has_moved_boots_on_a_shared_folder_with_its_own_spool(self) -> None:
        pool = self.named_pool(etcd=False, own_spools=True)
        old, gone = pool.servers
        pool.allow(2, (old.host.disk / f"{old.name}.life").exists)
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, old, gone)
        for server in pool.servers:
            (pool.folder / f"{server.name}.spools").unlink()
        replace(pool, old, gone)
        pool.plug(old)
        pool.start(old)
        self.expect_retired(pool, old)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_site_that_hands_over_ends_no_user_of_its_replacement(self) -> None:
        pool = self.named_pool()
        old = pool.site
        pool.kill(old)
        replace(pool, old)
        pool.until_entered(*pool.servers, *pool.sites)
        pool.plug(old)
        since = now()
        pool.start(old)
        self.expect_retired(pool, old)
        self.assertEqual(pool.site.count("ue_ended", since=since), 0)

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
