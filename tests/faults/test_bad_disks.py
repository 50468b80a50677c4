"""A disk that is slow, full, read-only or elsewhere costs what it must, and no more."""

import shutil

from harness import FaultTest, Pool, run


class BadDisks(FaultTest):
    def test_server_restarts_on_a_read_only_spool(self) -> None:
        pool = self.use(Pool(servers=2))
        disks = [server.host.small_disk("data", 64) for server in pool.servers]
        for server, disk in zip(pool.servers, disks, strict=True):
            server.options = ["--spool", disk]
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        for disk in disks:
            run("mount", "-o", "remount,bind,ro", disk)
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_first_write_to_a_spool_takes_one_sync(self) -> None:
        # Time for 20 ms and two syncs, the write before and a block's own, but not for three.
        pool = self.serving(Pool(servers=2, settings={"spool.bound_ms": 440}))
        for server in pool.servers:
            server.host.fail_disk("/spool", sync_s=0.15)
        pool.power_off(pool.upper)
        pool.until("two writes", lambda: all(s.metric("spool_writes_total") >= 2 for s in pool.servers))
        self.assertEqual([server.metric("spool_overdue_seconds_total") for server in pool.servers], [0, 0])

    def test_site_with_no_room_for_its_state_takes_none(self) -> None:
        pool = self.use(Pool())
        pool.site.state = pool.site.host.small_disk("state", 8)
        pool.start()
        pool.serve()
        self.assertEqual(pool.site.metric("state_unsaved"), 1)
        self.assertLess(shutil.disk_usage(pool.site.state).used, 1 << 19)

    def test_spool_option_is_left_out_at_one_start(self) -> None:
        pool = self.use(Pool(servers=2))
        server = pool.servers[0]
        server.options = ["--spool", server.host.disk / "data"]
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        option, server.options = server.options, []
        pool.start(server)
        pool.expect("it says that it is unread", lambda: server.metric("spool_unread") == 1)
        pool.kill(server)
        server.options = option
        pool.start(server)
        pool.expect("it reads the spool", lambda: server.metric("spool_restored_blocks_total"))
        self.assertEqual(server.metric("spool_unread"), 0)

    def test_disk_is_mounted_over_a_running_spool(self) -> None:
        pool = self.serving(Pool(servers=2))
        server = pool.servers[0]
        pool.power_off(pool.upper)
        pool.until("it has spooled", lambda: server.metric("spool_writes_total"))
        run("mount", "-t", "tmpfs", "other", server.spool)
        pool.expect("its writes fail", lambda: server.metric("spool_errors_total") > 1)
        self.assertEqual(list(server.spool.iterdir()), [])
        pool.kill(server)
        pool.start(server)
        pool.expect("it says that it is unread", lambda: server.metric("spool_unread") == 1)
        pool.expect("it says why", lambda: "is mounted over" in server.log())

    def test_spool_files_are_deleted_while_blocks_wait(self) -> None:
        pool = self.serving(Pool(servers=2))
        pool.kill(pool.upper)
        pool.until("they have spooled", lambda: all(s.metric("spool_writes_total") > 1 for s in pool.servers))
        for server in pool.servers:
            for file in server.spool.rglob("*.spool"):
                file.unlink()
        pool.until("they notice", lambda: all(s.metric("spool_errors_total") for s in pool.servers))
        pool.site.turn(sending=0)
        pool.allow(0.3)
        pool.power_off(*pool.running())
        pool.site.turn(sending=1)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_spool_files_are_deleted_after_the_last_write(self) -> None:
        pool = self.serving(Pool(servers=2))
        pool.kill(pool.upper)
        pool.until("they have spooled", lambda: all(s.metric("spool_writes_total") > 1 for s in pool.servers))
        pool.site.turn(sending=0)
        pool.allow(0.3)
        for server in pool.servers:
            for file in server.spool.rglob("*.spool"):
                file.unlink()
        pool.expect("they notice", lambda: all(s.metric("spool_errors_total") for s in pool.servers))
        pool.allow(0.3)
        pool.power_off(*pool.running())
        pool.site.turn(sending=1)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)
