"""The name of a server that has been removed is needed by nobody (P79, P85)."""

from pathlib import Path

from harness import FaultTest, Pool, open_bug, run
from harness.tools import write

LOCALHOST = "127.0.0.1 localhost\n"


class RetiredName(FaultTest):
    def pool_with_a_deleted_name(self) -> Pool:
        pool = self.use(Pool(servers=4, etcd=True))
        old = pool.servers[3]
        # In the test's own mount namespace.
        hosts = write("hosts", f"{LOCALHOST}{old.host.address} old-host\n")
        run("mount", "--bind", hosts, "/etc/hosts")
        if Path("/etc/nsswitch.conf").exists():
            run("mount", "--bind", write("nsswitch.conf", "hosts: files\n"), "/etc/nsswitch.conf")
        for book in (folder / "network.yaml" for folder in pool.folders()):
            book.write_text(book.read_text().replace(f"{old.host.address}:", "old-host:"))
        pool.start()
        pool.serve()
        pool.drain(old)
        pool.command("remove", old)
        old.may_exit = True
        pool.stop(old)
        hosts.write_text(LOCALHOST)
        return pool

    @open_bug("H7")
    def test_nodes_restart_without_a_removed_servers_name(self) -> None:
        pool = self.pool_with_a_deleted_name()
        for node in pool.upper, pool.servers[0], pool.site:
            pool.kill(node)
            pool.start(node)
            pool.expect(f"{node} answers", node.metrics)
            pool.expect_service()
        pool.judge()

    @open_bug("H7")
    def test_map_commands_work_without_a_removed_servers_name(self) -> None:
        ran = self.pool_with_a_deleted_name().command("status", check=False)
        self.assertEqual(ran.status, 0, ran.output)
