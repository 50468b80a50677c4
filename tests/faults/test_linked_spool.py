"""A spool behind a symbolic link is one place, whether or not its disk is there."""

from harness import FaultTest, Node, Pool, run


def mount(server: Node) -> None:
    run("mount", "--bind", server.host.disk / "data", server.host.disk / "mnt")


class LinkedSpool(FaultTest):
    def linked(self) -> Pool:
        pool = self.use(Pool())
        for server in pool.servers:
            (server.host.disk / "data/spool").mkdir(parents=True)
            (server.host.disk / "mnt").mkdir()
            server.spool.symlink_to(server.host.disk / "mnt/spool")
        return pool

    def test_linked_spool_is_mounted_late(self) -> None:
        pool = self.linked()
        for server in pool.servers:
            mount(server)
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        for server in pool.servers:
            run("umount", server.host.disk / "mnt")
        pool.start(*pool.servers)
        pool.expect("they serve", lambda: all(server.metric("spool_unread") for server in pool.servers))
        pool.kill(*pool.servers)
        for server in pool.servers:
            mount(server)
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.judge(may_alarm=True)

    def test_linked_spool_is_away_at_the_first_start(self) -> None:
        pool = self.linked()
        server = pool.servers[0]
        server.may_exit = True
        pool.start(server)
        pool.until("it runs or refuses", lambda: server.status is not None or server.metrics())
        pool.kill(server)
        mount(server)
        ran = server.host.run(*server.command(), "--dry-run", check=False)
        self.assertEqual(ran.status, 0, ran.output)
