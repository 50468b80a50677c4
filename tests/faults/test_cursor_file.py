"""The cursors of `ranpool upper`."""

import os

from harness import FaultTest, Node, Pool, edit, open_bug, run


def give_machine_id(node: Node, digit: str) -> None:
    file = node.host.disk / "machine-id"
    file.write_text(digit * 32 + "\n")
    node.wrapper = ["unshare", "-m", "sh", "-c", f'mount --bind {file} /etc/machine-id && exec "$@"', "sh"]


class CursorFile(FaultTest):
    def test_cursors_cannot_be_read_at_one_start(self) -> None:
        pool = self.serving(Pool(rig=["upper"]))
        # A short outage leaves blocks in the spools.
        pool.leave_blocks_waiting()
        pool.start()
        pool.until("they are synced", lambda: not pool.site.metric("unsafe_users"))
        pool.stop(pool.upper)
        before = len(pool.upper.history("deliver"))
        pool.power_off(pool.upper, *pool.servers)
        pool.upper.host.fail_disk("/spool/", unreadable_tail=1 << 40)
        pool.upper.may_exit = True
        pool.start()
        pool.allow(0.2, lambda: not pool.upper.is_running)
        pool.stop(pool.upper)
        pool.upper.host.fail_disk()
        pool.start()
        pool.until("it runs", pool.upper.metrics)
        pool.allow(0.1)
        self.assertEqual(pool.alarms(), [])
        pool.stop(pool.upper)
        self.assertEqual(len(pool.upper.history("deliver")), before, "blocks came twice")

    def test_count_of_users_is_changed_across_a_reboot(self) -> None:
        pool = self.serving(Pool(rig=["upper"]))
        upper = pool.upper
        pool.power_off(*pool.nodes)
        for name in "scenario.yaml", "pool.yaml":
            edit(upper.folder / name, "^  users: 4$", "  users: 8")
        upper.may_exit = True
        pool.start(upper)
        pool.until("it runs or refuses", lambda: not upper.is_running or upper.metrics())
        self.assertEqual(upper.status, 2, "numbers would begin again")
        self.assertIn("4 users a site", upper.log())

    def test_dry_run_knows_that_the_cursors_are_elsewhere(self) -> None:
        pool = self.serving(Pool(rig=["upper"]))
        upper = pool.upper
        pool.stop(upper)
        upper.host.run(*upper.command(), "--dry-run")
        moved = upper.host.run(*upper.command(), "--spool", upper.host.disk / "new", "--dry-run", check=False)
        self.assertEqual(moved.status, 2, moved.output)
        upper.host.fail_disk("/spool/", unreadable_tail=1 << 40)
        unread = upper.host.run(*upper.command(), "--dry-run", check=False)
        self.assertIn("cannot read and sync the cursors", unread.output)

    def test_dry_run_knows_that_no_cursor_can_be_saved(self) -> None:
        upper = self.use(Pool(rig=["upper"])).upper
        disk = upper.host.small_disk("small", 1)
        run("mount", "-o", "remount,ro", disk)
        ran = upper.host.run(*upper.command(), "--spool", disk, "--dry-run", check=False)
        self.assertEqual(ran.status, 2, ran.output)

    def test_first_cursors_find_a_full_disk_that_is_then_cleared(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        upper = pool.upper
        disk = upper.host.small_disk("small", 1)
        run("dd", "if=/dev/zero", f"of={disk}/fill", "bs=4k", check=False)
        upper.options = ["--spool", disk]
        pool.start()
        pool.expect("it counts the failure", lambda: upper.metric("spool_errors_total"))
        (disk / "fill").unlink()
        pool.expect_service()
        pool.expect("blocks come", lambda: upper.metric("delivered_total"))

    def test_cursor_file_is_lost_under_an_idle_node(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        disk = pool.upper.host.small_disk("cursors", 8)
        pool.upper.options = ["--spool", disk]
        pool.start()
        pool.serve()
        pool.stop(pool.site)
        pool.until("all is synced", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.allow(0.1)
        (file,) = disk.rglob("*.spool")
        whole = file.read_bytes()
        file.unlink()
        pool.expect("it is written again", lambda: file.read_bytes() == whole)

    def test_cursor_file_is_lost_under_a_running_node(self) -> None:
        pool = self.use(Pool(rig=["upper"], settings={"carrier.users": 512}))
        upper = pool.upper
        disk = upper.host.small_disk("cursors", 8)
        upper.options = ["--spool", disk]
        pool.start()
        pool.serve()
        (file,) = disk.rglob("*.spool")
        whole = file.read_bytes()

        def is_whole_again() -> bool:
            # The record of the map comes last, and has not changed.
            again = file.read_bytes()
            return len(again) == len(whole) and again[-4096:] == whole[-4096:]

        file.unlink()
        pool.expect("it is written whole", is_whole_again)
        other = file.with_suffix(".other")
        other.write_bytes(bytes(len(whole)))
        other.replace(file)
        pool.expect("another file in its place is written whole", is_whole_again)

    def test_cursor_file_is_cut_under_a_busy_node(self) -> None:
        pool = self.use(Pool(rig=["upper"], settings={"carrier.users": 512}))
        upper = pool.upper
        disk = upper.host.small_disk("cursors", 8)
        upper.options = ["--spool", disk]
        pool.start()
        pool.serve()
        pool.until("it syncs", lambda: upper.metric("delivered_total") > 50)
        (file,) = disk.rglob("*.spool")
        size = file.stat().st_size
        for _ in range(5):
            os.truncate(file, 0)
            pool.expect("it is written whole", lambda: file.stat().st_size == size)
        # A cut just before a whole write costs nothing.
        pool.expect("that is counted", lambda: upper.metric("spool_errors_total"))

    def test_cursor_file_is_lost_or_older_at_a_restart_with_no_traffic(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        upper = pool.upper
        disk = upper.host.small_disk("cursors", 8)
        upper.options = ["--spool", disk]
        pool.start()
        pool.until("it syncs", lambda: upper.metric("delivered_total") > 50)
        (file,) = disk.rglob("*.spool")
        older = file.read_bytes()
        pool.serve(200)
        pool.stop(pool.site)
        pool.until("all is synced", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.stop(upper)
        cursors = file.read_bytes()[:4096]
        for is_put_back in False, True:
            file.unlink()
            if is_put_back:
                file.write_bytes(older)
            pool.start(upper)
            pool.expect("it is written again", lambda: file.read_bytes()[:4096] == cursors)
            pool.stop(upper)

    def test_older_cursor_file_is_written_over_that_of_a_node_that_restarted_idle(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        upper = pool.upper
        pool.start()
        pool.until("it syncs", lambda: upper.metric("delivered_total") > 50)
        (file,) = upper.spool.rglob("*.spool")
        older = file.read_bytes()
        pool.serve(200)
        pool.stop(pool.site)
        pool.until("all is synced", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.stop(upper)
        cursors = file.read_bytes()[:4096]
        pool.start(upper)
        pool.until("it runs", upper.metrics)
        with file.open("r+b") as in_place:
            in_place.write(older)
        pool.expect("it is written again", lambda: file.read_bytes()[:4096] == cursors)

    @open_bug("W47")
    def test_replaced_upper_node_runs_on_beside_the_cursor_file_of_its_replacement(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        old = pool.upper
        give_machine_id(old, "a")
        pool.start()
        pool.serve(100)
        pool.unplug(old)
        old.may_exit = True
        new = pool.replace(old)
        new.folder = old.folder
        give_machine_id(new, "b")
        pool.start(new)
        pool.until("it delivers", lambda: new.metric("delivered_total") > 300)
        pool.quiet()
        pool.allow(0.1)
        (file,) = new.spool.rglob("*.spool")
        cursors = file.read_bytes()[:32]
        pool.allow(1.3, lambda: file.read_bytes()[:32] != cursors)
        pool.stop(new)
        pool.power_off(old, new)
        pool.start(new)
        pool.until("it runs", new.metrics)
        pool.allow(0.3, pool.alarms)
        self.assertEqual(pool.alarms(), [])
