"""The ledgers of `ranpool upper`."""

import os
from pathlib import Path

from harness import FaultTest, Pool, edit, run

# A file begins with its checksum, its claim and its serial.
HEAD_BYTES = 24


def contents(folder: Path) -> list[bytes]:
    """Of each file of ledgers, but for what changes with every write, and the room after them."""
    return [file.read_bytes()[HEAD_BYTES:].rstrip(b"\0") for file in folder.rglob("*.spool")]


def come_to_rest(pool: Pool, folder: Path) -> list[bytes]:
    def is_synced() -> bool:
        return not any(server.metric("held_blocks") for server in pool.servers)

    # A site waits only so long as it stops. Blocks behind one that has not passed by then stay held.
    pool.site.turn(load=0)
    pool.until("the last blocks are synced", is_synced)
    pool.stop(pool.site)
    pool.until("all is synced", is_synced)
    pool.allow(0.1)
    pool.until("both files are alike", lambda: len(set(contents(folder))) == 1)
    return contents(folder)


class LedgerFiles(FaultTest):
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
        self.assertIn("cannot read and sync the ledgers", unread.output)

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

    def on_a_disk_of_its_own(self, users: int = 4) -> tuple[Pool, Path]:
        pool = self.use(Pool(rig=["upper"], settings={"carrier.users": users}))
        disk = pool.upper.host.small_disk("ledgers", 8)
        pool.upper.options = ["--spool", disk]
        pool.start()
        pool.serve()
        return pool, disk

    def expect_all_after_a_reboot(self, pool: Pool) -> None:
        pool.stop(pool.upper)
        before = len(pool.upper.history("deliver"))
        pool.power_off(pool.upper)
        pool.start(pool.upper)
        pool.expect("it takes its turn", lambda: not pool.upper.metric("awaits_turn"))
        pool.allow(0.2, pool.alarms)
        self.assertEqual(pool.alarms(), [])
        pool.stop(pool.upper)
        self.assertEqual(pool.upper.history("undo"), [])
        self.assertEqual(len(pool.upper.history("deliver")), before, "blocks came twice")

    def test_ledger_files_are_lost_under_an_idle_node(self) -> None:
        pool, disk = self.on_a_disk_of_its_own()
        whole = come_to_rest(pool, disk)
        for file in disk.rglob("*.spool"):
            file.unlink()
        pool.expect("they are written again", lambda: contents(disk) == whole)
        self.expect_all_after_a_reboot(pool)

    def test_ledger_files_are_lost_replaced_or_cut_under_a_busy_node(self) -> None:
        pool, disk = self.on_a_disk_of_its_own(users=512)
        pool.until("it has two", lambda: len(contents(disk)) == 2)
        files = list(disk.rglob("*.spool"))

        def are_written() -> bool:
            return all(any(file.read_bytes()[:HEAD_BYTES]) for file in files)

        for file in files:
            file.unlink()
        pool.expect("they are written again", are_written)
        for file in files:
            other = file.with_suffix(".other")
            other.write_bytes(bytes(4096))
            other.replace(file)
        pool.expect("other files in their place are written", are_written)
        for _ in range(5):
            for file in files:
                os.truncate(file, 0)
            pool.expect("they are written again", are_written)
        pool.expect("that is counted", lambda: pool.upper.metric("spool_errors_total"))
        come_to_rest(pool, disk)
        self.expect_all_after_a_reboot(pool)

    def test_ledger_files_are_lost_or_older_at_a_restart_with_no_traffic(self) -> None:
        pool, disk = self.on_a_disk_of_its_own()
        older = {file: file.read_bytes() for file in disk.rglob("*.spool")}
        pool.serve(200)
        come_to_rest(pool, disk)
        for put_back in dict[Path, bytes](), older:
            pool.stop(pool.upper)
            for file in disk.rglob("*.spool"):
                file.unlink()
            for file, saved in put_back.items():
                file.write_bytes(saved)
            pool.start(pool.upper)
            pool.expect("it takes its turn", lambda: not pool.upper.metric("awaits_turn"))
            self.expect_all_after_a_reboot(pool)
            pool.start(pool.upper)
            pool.until("it runs", pool.upper.metrics)

    def test_older_ledger_files_are_written_over_those_of_an_idle_node(self) -> None:
        pool, disk = self.on_a_disk_of_its_own()
        older = {file: file.read_bytes() for file in disk.rglob("*.spool")}
        pool.serve(200)
        whole = come_to_rest(pool, disk)
        for file, saved in older.items():
            with file.open("r+b") as in_place:
                in_place.write(saved)
        pool.expect("they are written again", lambda: contents(disk) == whole)

    def test_upper_node_restarts_on_a_full_disk(self) -> None:
        pool, disk = self.on_a_disk_of_its_own()
        pool.kill(pool.upper)
        run("dd", "if=/dev/zero", f"of={disk}/fill", "bs=4k", check=False)
        pool.start(pool.upper)
        pool.expect("blocks come", lambda: pool.upper.metric("delivered_total") > 500)

    def test_replaced_upper_node_runs_on_beside_the_ledger_files_of_its_replacement(self) -> None:
        pool = self.use(Pool(rig=["upper"]))
        old = pool.upper
        pool.start()
        pool.serve(100)
        pool.unplug(old)
        old.may_exit = True
        new = pool.replace(old)
        new.folder = old.folder
        pool.start(new)
        pool.until("it delivers", lambda: new.metric("delivered_total") > 300)
        pool.quiet()
        pool.expect("the old one stops", lambda: old.status == 4)
        pool.stop(new)
        pool.power_off(old, new)
        pool.start(new)
        pool.until("it runs", new.metrics)
        pool.allow(0.3, pool.alarms)
        self.assertEqual(pool.alarms(), [])
