"""The name of a server that has been removed is needed by nobody (P79, P85)."""

from collections.abc import Callable
from pathlib import Path

from harness import FaultTest, Node, Pool

LOCALHOST = "127.0.0.1 localhost\n"


class RetiredName(FaultTest):
    def give_name(self, pool: Pool, old: Node) -> Path:
        """Returns the file that has it."""
        pool.list_by_name(old, "old-host")
        return pool.network.resolve({"old-host": old.host})

    def retire(self, pool: Pool, old: Node, hosts: Path) -> None:
        pool.start()
        pool.serve()
        pool.drain(old)
        pool.command("remove", old)
        old.may_exit = True
        pool.stop(old)
        hosts.write_text(LOCALHOST)

    def pool_with_a_deleted_name(self) -> Pool:
        pool = self.use(Pool(servers=4, etcd=True))
        old = pool.servers[3]
        hosts = self.give_name(pool, old)
        self.retire(pool, old, hosts)
        return pool

    def test_nodes_restart_without_a_removed_servers_name(self) -> None:
        pool = self.pool_with_a_deleted_name()
        for node in pool.upper, pool.servers[0], pool.site:
            pool.kill(node)
            pool.start(node)
            pool.expect(f"{node} answers", node.metrics)
            pool.expect_service()
        pool.judge()

    def test_name_that_resolves_only_after_the_start_is_found(self) -> None:
        pool = self.use(Pool(servers=2))
        late = pool.servers[1]
        hosts = self.give_name(pool, late)
        pool.start(*pool.servers, pool.upper)
        pool.until("they answer", lambda: all(node.metrics() for node in pool.running()))
        known = hosts.read_text()
        hosts.write_text(LOCALHOST)
        pool.start(pool.site)
        pool.expect("the site names it", lambda: "cannot resolve 'old-host:" in pool.site.log())
        hosts.write_text(known)
        pool.expect_service()
        pool.judge()

    def test_map_commands_work_without_a_removed_servers_name(self) -> None:
        ran = self.pool_with_a_deleted_name().command("status", check=False)
        self.assertEqual(ran.status, 0, ran.output)

    def pool_with_a_shared_host(self) -> tuple[Pool, Path]:
        """The last server is on another's host, under a name of its own."""
        pool = self.use(Pool(servers=4, etcd=True))
        stays, old = pool.servers[2:]
        hosts = self.give_name(pool, old)
        hosts.write_text(f"{LOCALHOST}{stays.host.address} old-host\n")
        port = old.port
        old.host, old.port, old.folder, old.state = stays.host, port + 100, stays.folder, stays.state
        for book in (folder / "network.yaml" for folder in pool.folders()):
            book.write_text(book.read_text().replace(f"old-host:{port}", f"old-host:{old.port}"))
        return pool, hosts

    def test_late_name_of_a_shared_host_ends_the_node(self) -> None:
        pool, hosts = self.pool_with_a_shared_host()
        pool.start()
        pool.serve()
        known = hosts.read_text()
        pool.kill(pool.upper)
        hosts.write_text(LOCALHOST)
        (pool.upper.folder / "shared-hosts.json").unlink(missing_ok=True)
        # Or its peers would tell it first.
        heal = pool.cut([pool.upper], pool.servers)
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.until("it misses the name", lambda: "cannot resolve 'old-host:" in pool.upper.log())
        hosts.write_text(known)
        pool.expect("it exits, to be started again", lambda: pool.upper not in pool.running())
        heal()
        pool.start(pool.upper)
        pool.expect_service()
        pool.judge()

    def test_upper_restarts_without_a_removed_name_of_a_shared_host(self) -> None:
        pool, hosts = self.pool_with_a_shared_host()
        self.retire(pool, pool.servers[3], hosts)
        pool.kill(pool.upper)
        pool.serve()
        pool.start(pool.upper)
        pool.judge()

    def replace_without_the_name(self, which: Callable[[Pool], Node]) -> None:
        pool, hosts = self.pool_with_a_shared_host()
        self.retire(pool, pool.servers[3], hosts)
        node = which(pool)
        pool.kill(node)
        (node.folder / "shared-hosts.json").unlink(missing_ok=True)
        node.may_exit = True
        pool.start(node)
        pool.expect("it exits, to be started again", lambda: node not in pool.running())
        self.assertNotEqual(node.reap(), 0)
        node.may_exit = False
        pool.start(node)
        pool.kill(pool.servers[1])
        pool.expect_service(200)
        pool.judge()

    def test_new_host_of_a_server_never_knew_a_removed_name(self) -> None:
        self.replace_without_the_name(lambda pool: pool.servers[0])

    def test_new_host_of_a_site_never_knew_a_removed_name(self) -> None:
        self.replace_without_the_name(lambda pool: pool.site)

    def test_pool_on_one_host_restarts_without_a_removed_name(self) -> None:
        pool = self.use(Pool(servers=4, one_host=True))
        old = pool.servers[3]
        hosts = self.give_name(pool, old)
        self.retire(pool, old, hosts)
        pool.kill(pool.upper)
        pool.serve()
        pool.upper.may_exit = True
        pool.start(pool.upper)
        pool.until("it misses the name", lambda: "cannot resolve 'old-host:" in pool.upper.log())
        pool.allow(0.3, lambda: not pool.upper.is_running)
        self.assertTrue(pool.upper.is_running, pool.upper.log())
        pool.judge()
