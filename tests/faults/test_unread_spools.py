"""The blocks of a spool that was not read come once it is, and what is written can be read."""

import shutil
from collections.abc import Callable
from pathlib import Path

from harness import FaultTest, Node, Pool, edit, now, run
from harness.tools import write

RELEASED_SPOOLS = Path(__file__).resolve().parents[1] / "released/0.1.0/by-hand/spool"


def cut_power(pool: Pool) -> None:
    """The spools then have the only copies of some blocks."""
    pool.leave_blocks_waiting()
    pool.power_off(*pool.nodes)


def reinstall(pool: Pool) -> None:
    for server in pool.servers:
        pool.install(server.host)


def give_spool_disks(servers: list[Node]) -> None:
    for server in servers:
        (server.host.disk / "data").mkdir()
        (server.host.disk / "mounted").mkdir()
        server.options = ["--spool", server.host.disk / "mounted"]
    mount(servers)


def mount(servers: list[Node]) -> None:
    for server in servers:
        run("mount", "--bind", server.host.disk / "data", server.host.disk / "mounted")


def unmount(servers: list[Node]) -> None:
    for server in servers:
        run("umount", "--lazy", server.host.disk / "mounted")


def swap_disks(servers: list[Node]) -> None:
    """For the other of two, of which one is at first empty. Both show as the same mount."""
    unmount(servers)
    for server in servers:
        data, other, aside = (server.host.disk / name for name in ("data", "other", "aside"))
        other.mkdir(exist_ok=True)
        data.rename(aside)
        other.rename(data)
        aside.rename(other)
    mount(servers)


def start_and_mend(pool: Pool, mend: Callable[[], object]) -> None:
    since = now()
    for server in pool.servers:
        server.may_exit = True
    pool.start()
    pool.allow(0.3, lambda: pool.upper.count("end", since=since))
    pool.kill(*pool.servers)
    mend()
    pool.start()
    pool.judge(may_alarm=True)


class UnreadSpools(FaultTest):
    def test_spool_cannot_be_read_at_one_start(self) -> None:
        pool = self.serving(Pool(servers=2))
        cut_power(pool)
        pool.destroy(pool.servers[1])
        host = pool.servers[0].host
        host.fail_disk(".spool", unreadable_tail=4096)
        start_and_mend(pool, host.fail_disk)

    def test_spool_is_on_a_disk_whose_syncs_fail(self) -> None:
        pool = self.serving(Pool(servers=2))
        cut_power(pool)
        pool.destroy(pool.servers[1])
        host = pool.servers[0].host
        host.fail_disk(".spool", syncs=True)
        start_and_mend(pool, host.fail_disk)

    def test_spool_disks_are_mounted_late(self) -> None:
        pool = self.use(Pool())
        give_spool_disks(pool.servers)
        pool.start()
        pool.serve()
        cut_power(pool)
        unmount(pool.servers)
        start_and_mend(pool, lambda: mount(pool.servers))

    def with_spool_disks(self) -> Pool:
        pool = self.use(Pool())
        give_spool_disks(pool.servers)
        pool.start()
        pool.serve()
        return pool

    def test_wrong_spool_disks_are_mounted_at_one_start(self) -> None:
        pool = self.with_spool_disks()
        cut_power(pool)
        swap_disks(pool.servers)
        start_and_mend(pool, lambda: swap_disks(pool.servers))

    def test_spool_disks_are_replaced_for_good(self) -> None:
        pool = self.with_spool_disks()
        pool.power_off(*pool.servers)
        swap_disks(pool.servers)
        pool.start()
        pool.expect_service()
        cut_power(pool)
        for server in pool.servers:
            self.assertIn("had another disk", server.log())
            (server.folder / f"{server.name}.spools").unlink()
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.judge(may_alarm=True)

    def test_spool_disks_are_wiped_under_running_servers(self) -> None:
        pool = self.with_spool_disks()
        pool.leave_blocks_waiting()
        holders = [server for server in pool.servers if server.metric("held_blocks")]
        notes = {note: note.read_text() for server in pool.servers for note in server.folder.glob("*.spools")}
        for server in pool.servers:
            (server.host.disk / "data" / server.name).rename(server.host.disk / "wiped")
        pool.expect("they notice", lambda: all(server.metric("spool_errors_total") for server in holders))
        pool.expect("they note it", lambda: all(note.read_text() != was for note, was in notes.items()))
        pool.allow(0.3)
        pool.power_off(*pool.nodes)
        pool.start()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 4)
        pool.judge(may_alarm=True)

    def test_spool_disks_are_swapped_for_ones_that_take_no_block(self) -> None:
        pool = self.with_spool_disks()
        pool.leave_blocks_waiting()
        for server in pool.servers:
            (server.host.disk / "other" / server.name).mkdir(parents=True)
            (server.host.disk / "other" / server.name / "label").write_text("another\n")
            server.host.fail_disk("mounted", writes=True)
        swap_disks(pool.servers)
        pool.allow(0.4)
        pool.power_off(*pool.nodes)
        for server in pool.servers:
            server.host.fail_disk()
        start_and_mend(pool, lambda: swap_disks(pool.servers))

    def test_swapped_spool_disks_that_are_not_yet_whole_are_swapped_back(self) -> None:
        pool = self.use(Pool())
        give_spool_disks(pool.servers)
        for server in pool.servers:
            # Another pool's file is left alone, so no new disk ever has it.
            shutil.copytree(RELEASED_SPOOLS / server.name, server.host.disk / "data" / server.name)
        pool.start()
        pool.serve()
        swap_disks(pool.servers)
        pool.allow(0.3)
        pool.leave_blocks_waiting()
        pool.allow(0.3)
        pool.power_off(*pool.nodes)
        swap_disks(pool.servers)
        start_and_mend(pool, lambda: swap_disks(pool.servers))

    def test_unreadable_spool_disks_are_swapped_under_running_servers(self) -> None:
        pool = self.use(Pool(servers=2))
        give_spool_disks(pool.servers)
        pool.start()
        pool.serve()
        cut_power(pool)
        for server in pool.servers:
            server.host.fail_disk(".spool", unreadable_tail=1 << 30)
        pool.start(*pool.servers)
        pool.until("they say so", lambda: all(server.metric("spool_unread") for server in pool.servers))
        notes = {note: note.read_text() for server in pool.servers for note in server.folder.glob("*.spools")}
        swap_disks(pool.servers)
        for server in pool.servers:
            server.host.fail_disk()
        pool.until("they note it", lambda: all(note.read_text() != was for note, was in notes.items()))
        pool.allow(0.3)
        pool.kill(*pool.servers)
        start_and_mend(pool, lambda: swap_disks(pool.servers))

    def test_note_of_spool_disks_that_cannot_be_read_is_not_replaced(self) -> None:
        pool = self.use(Pool(servers=2))
        give_spool_disks(pool.servers)
        pool.start()
        pool.serve()
        cut_power(pool)
        swap_disks(pool.servers)
        for server in pool.servers:
            server.host.fail_disk(".spools", unreadable_tail=1 << 30)
        pool.start(*pool.servers)
        pool.until("they run", lambda: all(server.metrics() for server in pool.servers))
        for server in pool.servers:
            server.host.fail_disk()
        pool.allow(0.3)
        pool.kill(*pool.servers)
        start_and_mend(pool, lambda: swap_disks(pool.servers))

    def test_spool_in_memory_is_gone_after_a_reboot(self) -> None:
        pool = self.use(Pool())
        server = pool.servers[0]
        memory = server.host.small_disk("memory", 16)
        server.options = ["--spool", memory]
        pool.start(server)
        pool.until("it runs", server.metrics)
        pool.power_off(server)
        shutil.rmtree(memory / server.name)
        check = [*server.command(), *server.options, "--dry-run"]
        self.assertIn("had another disk", server.host.run(*check, check=False).output)
        # In the test's own mount namespace.
        run("mount", "--bind", write("boot_id", "the-next-boot\n"), "/proc/sys/kernel/random/boot_id")
        self.assertEqual(server.host.run(*check, check=False).status, 0)

    def test_spools_are_first_used_while_their_places_cannot_be_noted(self) -> None:
        pool = self.use(Pool())
        give_spool_disks(pool.servers)
        for server in pool.servers:
            server.host.fail_disk(str(server.folder), writes=True)
        pool.start()
        pool.serve()
        for server in pool.servers:
            server.host.fail_disk()
        pool.expect("they are noted", lambda: all(any(s.folder.glob("*.spools")) for s in pool.servers))
        cut_power(pool)
        unmount(pool.servers)
        start_and_mend(pool, lambda: mount(pool.servers))

    def test_spools_are_bound_before_their_disks_are_mounted(self) -> None:
        """As a container's volume is, whose source is made if it is not there."""
        pool = self.use(Pool())

        def bind(has_disk: bool) -> None:
            for server in pool.servers:
                run("umount", server.spool, check=False)
                disk, point = server.host.disk / "second disk", server.host.disk / "mnt"
                run("umount", point, check=False)
                for folder in disk, point, server.spool:
                    folder.mkdir(exist_ok=True)
                if has_disk:
                    run("mount", "--bind", disk, point)
                (point / "spool").mkdir(exist_ok=True)
                run("mount", "--bind", point / "spool", server.spool)

        bind(has_disk=True)
        pool.start()
        pool.serve()
        cut_power(pool)
        bind(has_disk=False)
        start_and_mend(pool, lambda: bind(has_disk=True))
        pool.expect(
            "they have read all", lambda: not any(server.metric("spool_unread") for server in pool.servers)
        )

    def test_bound_spool_was_noted_by_the_fourth_release(self) -> None:
        pool = self.use(Pool())
        server = pool.servers[0]
        for folder in server.host.disk / "data", server.spool:
            folder.mkdir()
        run("mount", "--bind", server.host.disk / "data", server.spool)
        noted = server.folder / "server-0.spools"
        noted.write_text('"spool/server-0" "spool"\n')
        pool.start()
        pool.serve()
        self.assertEqual(server.metric("spool_unread"), 0)
        self.assertRegex(noted.read_text(), r'^"spool/server-0" "spool" ".*/data" \S+\n$')

    def test_spools_are_switched_off_at_one_start(self) -> None:
        pool = self.serving(Pool())
        cut_power(pool)
        for server in pool.servers:
            edit(server.folder / "pool.yaml", "^  mb: 1024$", "  mb: off")
        start_and_mend(pool, lambda: reinstall(pool))

    def test_server_has_a_wrong_epoch_at_one_start(self) -> None:
        pool = self.serving(Pool(servers=2))
        cut_power(pool)
        pool.destroy(pool.servers[1])
        server = pool.servers[0]
        edit(server.folder / "network.yaml", r"^(epoch_ns: \d+)0$", r"\g<1>1")
        start_and_mend(pool, lambda: reinstall(pool))

    def test_spool_files_are_deleted_while_nothing_needs_them(self) -> None:
        pool = self.serving(Pool())
        pool.leave_blocks_waiting()
        pool.start()
        pool.until("all is synced", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        for server in pool.servers:
            for file in server.spool.glob("*/*.spool"):
                file.unlink()
        pool.site.turn(load=0.3)
        pool.serve()
        cut_power(pool)
        pool.start()
        pool.judge(may_alarm=True)

    def test_servers_are_drained_while_their_spool_disks_are_away(self) -> None:
        pool = self.use(Pool(servers=4, etcd=True))
        holders, others = pool.servers[:2], pool.servers[2:]
        give_spool_disks(holders)
        pool.start()
        pool.serve()
        pool.kill(*others)
        pool.serve()
        cut_power(pool)
        unmount(holders)
        pool.site.turn(load=0.3)
        pool.start()
        pool.serve()
        pool.command("drain", *holders)
        pool.expect("they leave service", lambda: all(s.metric("out_of_service") for s in holders))
        self.assertEqual(pool.command("drain", *holders, "--wait", 2, check=False).status, 3)
        pool.stop(*holders)
        self.assertEqual(pool.command("remove", *holders, check=False).status, 2)
        mount(holders)
        pool.start()
        pool.drain(*holders)
        pool.judge(may_alarm=True)
