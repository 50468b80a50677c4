"""An application that comes back with an old ledger, an empty one, or other cursors than it left."""

import math
import re
import shutil
from collections.abc import Callable

from harness import FaultTest, Pool, edit, first_seq, generation_of, now

PLACES = 4
REFUSED = 2
# As in upper/lines.h: a span's first byte, and where its `next` is, in hexadecimal digits.
SPAN, NEXT = "04", slice(60, 76)


def lengthened(own: str, by: int = 5000) -> str:
    def lengthen(entry: re.Match[str]) -> str:
        value = entry[2]
        return f"{entry[1]} {value[: NEXT.start]}{int(value[NEXT], 16) + by:016x}{value[NEXT.stop :]}"

    return re.sub(rf"(?m)^(entry \d+ \d+) ({SPAN}\w+)$", lengthen, own)


def spool_blocks(pool: Pool) -> float:
    """Returns a time from which all that is acknowledged is on two spools."""
    pool.power_off(pool.upper)
    since = now()
    pool.leave_blocks_waiting()
    return since


def restart_site(pool: Pool) -> None:
    pool.kill(pool.site)


def reboot_site(pool: Pool) -> None:
    pool.until_spooled()
    pool.power_off(pool.site)
    pool.site.turn(load=0.3)


class ApplicationCursors(FaultTest):
    def expect_all_that_it_had_not_synced(self, pool: Pool, since: float) -> None:
        """The ledger may know nothing of the earlier blocks' users, so only the page speaks for those."""
        pool.quiet()
        pool.expect("the later blocks come", lambda: all(ack.time < since for ack in pool.ledger().missing()))
        pool.expect("it pages", lambda: pool.upper.metric("ledgers_behind"))
        self.assertEqual(pool.ledger().breaches(excused_before=since, may_be_late=True), [])

    def test_site_is_not_taken_for_new_while_its_holders_are_silent(self) -> None:
        pool = self.use(Pool(servers=4, start_in_s=3))
        others, holders = pool.servers[:2], pool.servers[2:]
        heal = pool.cut([pool.site], others)
        pool.start()
        pool.serve()
        pool.upper.turn(sync_slots=0)
        pool.until("syncs stall", pool.upper.has_turned)
        unsynced_from = now()
        pool.serve()
        pool.quiet()
        pool.destroy(pool.site, pool.upper, *others)
        pool.pause(*holders)
        heal()
        pool.upper.turn(sync_slots=4)
        pool.site.turn(load=0.3)
        # With no turn in the store, only the holders know that the site is not new.
        assert pool.etcd
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.start()
        pool.command("init", "--wait", int(pool.patience_s))
        pool.allow_service(1.2)
        pool.resume(*holders)
        pool.expect_service()
        # The application has itself lost what it had synced.
        self.expect_all_that_it_had_not_synced(pool, unsynced_from)

    def restore_backup_after_users_left(self, rounds: int) -> Pool:
        pool = self.serving(Pool())
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        for _ in range(rounds):
            pool.site.turn(load=0.3, leave=0)
            pool.serve()
            pool.quiet()
            since = now()
            pool.site.turn(leave=1)
            pool.until("the users leave", lambda: pool.site.count("ue_ended", since=since) >= PLACES)  # noqa: B023
        pool.quiet()
        pool.until_synced()
        self.restore(pool, backup)
        pool.start_adopting()
        return pool

    def test_backup_is_restored_after_its_users_left(self) -> None:
        self.restore_backup_after_users_left(1).judge(named_loss_from=0)

    def test_backup_is_restored_several_users_later(self) -> None:
        pool = self.restore_backup_after_users_left(3)
        since = now()
        pool.site.turn(load=0.3)
        pool.expect_service()
        self.expect_all_that_it_had_not_synced(pool, since)
        pool.expect(
            "the backup's users end, unsettled", lambda: len(pool.ledger().unsettled_ends()) >= PLACES
        )

    def restore(self, pool: Pool, backup: bytes) -> None:
        if pool.upper.is_running:
            pool.stop(pool.upper)
        pool.upper.ledgers.write_bytes(backup)

    def restore_after_a_rolling_restart(self, upper_restarts: bool) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.serve(200)
        pool.quiet()
        pool.until("all is safe", lambda: not pool.site.metric("unsafe_users"))
        pool.power_off(pool.site)
        if upper_restarts:
            pool.allow(0.2)
            pool.stop(pool.upper)
            pool.start(pool.upper)
            pool.until("it is back", pool.upper.metrics)
            pool.allow(0.1)
        for server in pool.servers:
            pool.destroy(server)
            pool.start(server)
            pool.until("it is back", server.metrics)
            pool.allow(0.1)
        self.restore(pool, backup)
        pool.site.turn(load=0.3)
        pool.start_adopting()
        pool.start()
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_backup_is_restored_after_a_rolling_restart_with_its_site_off(self) -> None:
        self.restore_after_a_rolling_restart(upper_restarts=False)

    def test_backup_is_restored_after_a_rolling_restart_that_began_with_the_upper_node(self) -> None:
        self.restore_after_a_rolling_restart(upper_restarts=True)

    def leave_users_waiting(self) -> tuple[Pool, bytes]:
        """Their last blocks are on the first two servers, which are paused. Returns an earlier backup."""
        pool = self.serving(Pool(servers=4))
        holders, others = pool.servers[:2], pool.servers[2:]
        pool.kill(*others)
        pool.serve()
        pool.leave_blocks_waiting()
        backup = pool.upper.ledgers.read_bytes()
        pool.pause(*holders)
        pool.power_off(pool.site)
        pool.site.turn(load=0.3)
        pool.start()
        pool.until("the users wait", lambda: pool.upper.metric("orphaned_users") >= PLACES)
        pool.serve()
        pool.until_synced()
        return pool, backup

    def test_backup_has_waiting_users_that_have_since_ended(self) -> None:
        pool, _ = self.leave_users_waiting()
        backup = pool.upper.ledgers.read_bytes()
        pool.resume(*pool.servers)
        pool.until("they end", lambda: pool.upper.count("end") >= PLACES)
        pool.serve(200)
        pool.allow(0.2)
        self.restore(pool, backup)
        pool.start_adopting()
        pool.judge(named_loss_from=0)

    def test_backup_is_from_before_users_had_to_wait(self) -> None:
        pool, backup = self.leave_users_waiting()
        self.restore(pool, backup)
        pool.start_adopting()
        pool.until("the application has the old ledger", lambda: not pool.upper.is_starting())
        pool.allow(0.1)
        pool.resume(*pool.servers)
        pool.expect("their blocks come", lambda: all(generation_of(a.seq) for a in pool.ledger().missing()))
        pool.judge(named_loss_from=0)

    def restore_while_the_holders_are_off(self, others_lose_disks: bool) -> None:
        pool = self.serving(Pool(servers=5))
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.power_off(pool.site)
        pool.start()
        pool.serve(200)
        spooled_from = spool_blocks(pool)
        holders = sorted(pool.servers, key=lambda server: server.metric("held_blocks"))[2:]
        pool.power_off(*pool.nodes)
        if others_lose_disks:
            pool.destroy(*(server for server in pool.servers if server not in holders))
        self.restore(pool, backup)
        pool.site.turn(load=0.3)
        self.assertTrue(pool.start_adopting())
        pool.start(pool.site, *(server for server in pool.servers if server not in holders))
        pool.expect_service()
        self.expect_all_once_the_holders_start(pool, spooled_from)

    def expect_all_once_the_holders_start(self, pool: Pool, spooled_from: float) -> None:
        pool.start()
        pool.serve(400)
        self.expect_all_that_it_had_not_synced(pool, spooled_from)

    def test_backup_is_restored_after_a_power_cut_and_the_holders_start_late(self) -> None:
        self.restore_while_the_holders_are_off(others_lose_disks=False)

    def test_backup_is_restored_beside_servers_with_new_disks_and_the_holders_start_late(self) -> None:
        self.restore_while_the_holders_are_off(others_lose_disks=True)

    def test_backup_is_restored_beside_servers_that_were_off_since_and_the_holders_start_late(self) -> None:
        pool = self.serving(Pool(servers=4))
        others = pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.stop(*others)
        pool.power_off(pool.site)
        pool.start(pool.site)
        pool.serve(200)
        spooled_from = spool_blocks(pool)
        pool.power_off(*pool.nodes)
        self.restore(pool, backup)
        pool.site.turn(load=0.3)
        self.assertTrue(pool.start_adopting())
        pool.start(*others, pool.site)
        pool.expect_service()
        self.expect_all_once_the_holders_start(pool, spooled_from)

    def test_site_reboots_beside_two_servers_with_new_disks_while_the_third_is_off(self) -> None:
        pool = self.serving(Pool())
        pool.serve(200)
        pool.until_synced()
        pool.destroy(*pool.servers[:2])
        pool.power_off(*pool.running())
        pool.start(*pool.servers[:2], pool.upper, pool.site)
        pool.expect_service()
        pool.expect("a loss cannot be ruled out", pool.pages)
        pool.start()
        pool.judge(named_loss_from=0)

    def hold_blocks_until_the_ledger_is_right(
        self, change: Callable[[Pool], str], cause: str, hit_site: Callable[[Pool], None]
    ) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        pool.kill(pool.upper)
        pool.serve()
        hit_site(pool)
        own = pool.upper.ledgers.read_text()
        pool.upper.ledgers.write_text(change(pool))
        pool.upper.may_exit = True
        pool.start()
        pool.expect("it refuses the ledger", lambda: pool.upper.status == REFUSED)
        self.assertIn(cause, pool.upper.log())
        # The servers must have kept their copies too.
        pool.power_off(pool.site)
        pool.upper.ledgers.write_text(own)
        pool.upper.reap()
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_application_has_the_ledger_of_a_longer_run(self) -> None:
        def of_another_run(pool: Pool) -> str:
            upper = pool.upper
            upper.ledgers.write_text(pool.upper.as_cursors(5000))
            upper.folder = upper.host.disk / "another pool"
            shutil.copytree(pool.folder, upper.folder)
            edit(upper.folder / "network.yaml", f"epoch_ns: {pool.epoch_s}", f"epoch_ns: {pool.epoch_s - 1}")
            upper.state = upper.host.disk
            pool.start(upper)
            pool.until("it has imported them", lambda: not upper.is_starting())
            pool.kill(upper)
            upper.folder, upper.state = upper.host.folder, upper.host.memory
            return upper.ledgers.read_text()

        self.hold_blocks_until_the_ledger_is_right(of_another_run, "of another pool or run", lambda _: None)

    def edit_cursors(self, by: int, hit_site: Callable[[Pool], None] = lambda _: None) -> None:
        self.hold_blocks_until_the_ledger_is_right(
            lambda pool: lengthened(pool.upper.ledgers.read_text(), by), "is not as the application", hit_site
        )

    def import_cursors(self, by: int, hit_site: Callable[[Pool], None]) -> None:
        """Nothing can check these, so what lies below them must come late."""
        pool = self.serving(Pool())
        pool.until_synced()
        pool.power_off(pool.upper)
        pool.serve()
        hit_site(pool)
        pool.upper.ledgers.write_text(pool.upper.as_cursors(by))
        pool.site.turn(load=0.3)
        self.assertTrue(pool.start_adopting())
        pool.start()
        pool.expect_service()
        ledger = pool.settle(all_before=math.inf)
        # The judge knows only the right cursors.
        self.assertEqual([b for b in ledger.breaches(may_be_late=True) if "its user's cursor" not in b], [])
        in_order = [
            (call.place, call.seq)
            for call in pool.upper.records("deliver", "in_doubt", since=pool.upper.started)
        ]
        for place in range(PLACES):
            its = [seq for at, seq in in_order if at == place and not generation_of(seq)]
            self.assertEqual(its, sorted(set(its)))
        self.assertNotEqual(pool.pages(), [])

    def test_application_has_longer_cursors(self) -> None:
        self.edit_cursors(5000)

    def test_application_has_longer_cursors_as_its_site_restarts(self) -> None:
        self.edit_cursors(5000, restart_site)

    def test_application_has_longer_cursors_as_its_site_reboots(self) -> None:
        self.edit_cursors(5000, reboot_site)

    def test_application_has_cursors_of_later_users(self) -> None:
        self.edit_cursors(first_seq(3))

    def test_application_has_cursors_of_later_users_as_its_site_restarts(self) -> None:
        self.edit_cursors(first_seq(3), restart_site)

    def test_application_has_slightly_longer_cursors_as_its_site_reboots(self) -> None:
        self.edit_cursors(50, reboot_site)

    def test_application_has_longer_cursors_that_its_blocks_have_reached(self) -> None:
        self.edit_cursors(2, reboot_site)

    def test_application_imports_longer_cursors_after_a_reboot(self) -> None:
        self.import_cursors(5000, lambda _: None)

    def test_application_imports_cursors_of_later_users_as_its_site_restarts(self) -> None:
        self.import_cursors(first_seq(3), restart_site)

    def test_application_imports_longer_cursors_that_its_blocks_have_reached(self) -> None:
        self.import_cursors(2, reboot_site)

    def test_site_and_upper_node_reboot_beside_drained_servers_with_old_blocks(self) -> None:
        pool = self.serving(Pool(servers=4, etcd=True))
        pool.kill(pool.upper)
        pool.serve()
        holders = sorted(pool.servers, key=lambda server: server.metric("held_blocks"))[2:]
        pool.drain(*holders)
        pool.start(pool.upper)
        pool.serve(600)
        # The others then forget how far the first place had come.
        pool.site.turn(sending=0b1110)
        pool.serve(100)
        for server in [server for server in pool.servers if server not in holders]:
            pool.stop(server)
            pool.start(server)
            pool.serve(300)
        pool.power_off(pool.site, pool.upper)
        pool.site.turn(sending=-1)
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_site_and_upper_node_reboot_after_giving_blocks_up_beyond_a_cut(self) -> None:
        pool = self.serving(Pool())
        pool.upper.turn(sync_slots=0)
        pool.until("syncs stall", pool.upper.has_turned)
        pool.serve()
        pool.quiet()
        pool.until("all have come", lambda: not pool.ledger().missing())
        # So the holders never get their confirmations.
        heal = pool.cut(pool.servers, [pool.site, pool.upper])
        pool.upper.turn(sync_slots=4)
        pool.site.turn(load=1, gives_up_after=1, any_nack_fails=1)
        pool.until("the MAC gives blocks up", lambda: pool.site.count("gave_up"))
        pool.allow(0.2)
        pool.power_off(pool.site, pool.upper)
        heal()
        pool.site.turn(load=0.3, gives_up_after=0, any_nack_fails=0)
        pool.start()
        pool.expect_service()
        pool.judge()
