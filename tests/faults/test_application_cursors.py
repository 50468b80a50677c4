"""An application that has no room for orphans, or comes back with other cursors than it left."""

import re
from collections.abc import Callable

from harness import FaultTest, Pool, first_seq, generation_of, now, open_bug

PLACES = 4


def lengthened(own: str, by: int = 5000) -> str:
    return re.sub(r"(?m)^(cursor \d+) (\d+)$", lambda line: f"{line[1]} {int(line[2]) + by}", own)


class ApplicationCursors(FaultTest):
    def test_site_is_not_taken_for_new_while_its_holders_are_silent(self) -> None:
        pool = self.use(Pool(servers=4, start_in_s=3))
        others, holders = pool.servers[:2], pool.servers[2:]
        pool.upper.turn(most_aside=0)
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
        pool.start()
        pool.allow_service(1.2)
        pool.resume(*holders)
        pool.expect_service()
        # The application has itself lost what it had synced.
        ledger = pool.settle()
        self.assertEqual(ledger.breaches(named_loss_from=0), [])
        self.assertEqual([ack for ack in ledger.missing() if ack.time > unsynced_from], [])

    def restore_backup_after_users_left(self, rounds: int) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        backup = pool.upper.cursors.read_bytes()
        for _ in range(rounds):
            pool.site.turn(load=0.3, leave=0)
            pool.serve()
            pool.quiet()
            since = now()
            pool.site.turn(leave=1)
            pool.until("the users leave", lambda: pool.site.count("ue_ended", since=since) >= PLACES)  # noqa: B023
        pool.quiet()
        pool.until_synced()
        pool.stop(pool.upper)
        pool.upper.cursors.write_bytes(backup)
        pool.start()
        pool.judge(named_loss_from=0)

    def test_backup_is_restored_after_its_users_left(self) -> None:
        self.restore_backup_after_users_left(1)

    def test_backup_is_restored_several_users_later(self) -> None:
        self.restore_backup_after_users_left(3)

    def restore(self, pool: Pool, backup: bytes) -> None:
        if pool.upper.is_running:
            pool.stop(pool.upper)
        pool.upper.cursors.write_bytes(backup)

    def restore_after_a_rolling_restart(self, upper_restarts: bool) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        backup = pool.upper.cursors.read_bytes()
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
        pool.start()
        pool.expect_service()
        pool.judge(named_loss_from=0)

    def test_backup_is_restored_after_a_rolling_restart_with_its_site_off(self) -> None:
        self.restore_after_a_rolling_restart(upper_restarts=False)

    def test_backup_is_restored_after_a_rolling_restart_that_began_with_the_upper_node(self) -> None:
        self.restore_after_a_rolling_restart(upper_restarts=True)

    def set_users_aside(self) -> tuple[Pool, bytes]:
        """Their last blocks are on the first two servers, which are paused. Returns an earlier backup."""
        pool = self.serving(Pool(servers=4))
        holders, others = pool.servers[:2], pool.servers[2:]
        pool.kill(*others)
        pool.serve()
        pool.leave_blocks_waiting()
        backup = pool.upper.cursors.read_bytes()
        pool.pause(*holders)
        pool.power_off(pool.site)
        pool.site.turn(load=0.3)
        pool.start()
        pool.until("the users are set aside", lambda: pool.upper.count("set_aside") >= PLACES)
        pool.serve()
        pool.until_synced()
        return pool, backup

    def test_backup_has_users_aside_that_have_since_ended(self) -> None:
        pool, _ = self.set_users_aside()
        backup = pool.upper.cursors.read_bytes()
        pool.resume(*pool.servers)
        pool.until("they end", lambda: pool.upper.count("end") >= PLACES)
        pool.serve(200)
        pool.allow(0.2)
        self.restore(pool, backup)
        pool.start()
        pool.judge(named_loss_from=0)

    def test_backup_is_from_before_users_were_set_aside(self) -> None:
        pool, backup = self.set_users_aside()
        self.restore(pool, backup)
        pool.start()
        pool.until("the application has the old cursors", lambda: not pool.upper.is_starting())
        pool.allow(0.1)
        pool.resume(*pool.servers)
        ledger = pool.judge(named_loss_from=0)
        self.assertEqual([ack for ack in ledger.missing() if generation_of(ack.seq) == 0], [])

    def restore_while_the_holders_are_off(self, others_lose_disks: bool) -> None:
        pool = self.serving(Pool(servers=5))
        pool.until_synced()
        backup = pool.upper.cursors.read_bytes()
        pool.power_off(pool.site)
        pool.start()
        pool.serve(200)
        pool.leave_blocks_waiting()
        holders = sorted(pool.servers, key=lambda server: server.metric("held_blocks"))[2:]
        pool.power_off(*pool.nodes)
        if others_lose_disks:
            pool.destroy(*(server for server in pool.servers if server not in holders))
        self.restore(pool, backup)
        pool.site.turn(load=0.3)
        pool.start(*(node for node in pool.nodes if node not in holders))
        if others_lose_disks:
            pool.allow_service(0.5)
        else:
            pool.expect_service()
        pool.start()
        pool.serve(400)
        pool.judge(named_loss_from=0)

    def test_backup_is_restored_after_a_power_cut_and_the_holders_start_late(self) -> None:
        self.restore_while_the_holders_are_off(others_lose_disks=False)

    def test_backup_is_restored_beside_servers_with_new_disks_and_the_holders_start_late(self) -> None:
        self.restore_while_the_holders_are_off(others_lose_disks=True)

    @open_bug("L53")
    def test_backup_is_restored_beside_servers_that_were_off_since_and_the_holders_start_late(self) -> None:
        pool = self.serving(Pool(servers=4))
        others = pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.cursors.read_bytes()
        pool.stop(*others)
        pool.power_off(pool.site)
        pool.start(pool.site)
        pool.serve(200)
        pool.leave_blocks_waiting()
        pool.power_off(*pool.nodes)
        self.restore(pool, backup)
        pool.site.turn(load=0.3)
        pool.start(*others, pool.upper, pool.site)
        pool.allow_service(0.5)
        pool.start()
        pool.serve(400)
        pool.promise_patience_s = 3
        pool.judge(named_loss_from=0)

    @open_bug("H75")
    def test_site_reboots_beside_two_servers_with_new_disks_while_the_third_is_off(self) -> None:
        pool = self.serving(Pool())
        pool.serve(200)
        pool.until_synced()
        pool.destroy(*pool.servers[:2])
        pool.power_off(*pool.running())
        pool.start(*pool.servers[:2], pool.upper, pool.site)
        pool.expect_service()

    def start_with_longer_cursors(self, change_record: Callable[[str], str], reboots: bool = False) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        (pool.power_off if reboots else pool.kill)(pool.upper)
        own = pool.upper.cursors.read_text()
        pool.upper.cursors.write_text(change_record(lengthened(own)))
        pool.upper.may_exit = True
        pool.start()
        pool.allow_service(0.3, 200)
        pool.expect(
            "they are an error, or every block comes",
            lambda: not pool.upper.is_running or pool.alarms() or not pool.ledger().missing(),
        )
        if pool.upper.is_running:
            pool.kill(pool.upper)
        pool.upper.cursors.write_text(own)
        pool.start(pool.upper)
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_application_has_cursors_of_a_longer_run(self) -> None:
        # That run's record of its pool, which starts with its epoch.
        self.start_with_longer_cursors(
            lambda saved: re.sub(
                r"(?m)^map 0 (\d+)$", lambda line: f"map 0 {int(line[1]) - 1}", saved, count=1
            )
        )

    def test_application_has_longer_cursors_beside_this_pools_record(self) -> None:
        self.start_with_longer_cursors(lambda saved: saved)

    def test_application_has_longer_cursors_and_no_record_after_a_reboot(self) -> None:
        self.start_with_longer_cursors(lambda saved: re.sub(r"(?m)^map .*\n", "", saved), reboots=True)

    def hold_blocks_until_cursors_are_right(
        self, change: Callable[[str], str], hit_site: Callable[[Pool], None]
    ) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        pool.kill(pool.upper)
        pool.serve()
        hit_site(pool)
        own = pool.upper.cursors.read_text()
        pool.upper.cursors.write_text(change(own))
        pool.start()
        pool.expect(
            "the alarm names the cursors", lambda: any("cursors are" in said for said in pool.alarms())
        )
        pool.kill(pool.upper)
        # The servers must have kept their copies too.
        pool.power_off(pool.site)
        pool.upper.cursors.write_text(own)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_application_has_longer_cursors_as_its_site_restarts(self) -> None:
        self.hold_blocks_until_cursors_are_right(lengthened, lambda pool: pool.kill(pool.site))

    def test_application_has_longer_cursors_as_its_site_reboots(self) -> None:
        self.hold_blocks_until_cursors_are_right(lengthened, lambda pool: pool.power_off(pool.site))

    def test_application_has_cursors_of_later_users(self) -> None:
        self.hold_blocks_until_cursors_are_right(lambda own: lengthened(own, first_seq(3)), lambda pool: None)

    def test_application_has_cursors_of_later_users_as_its_site_restarts(self) -> None:
        self.hold_blocks_until_cursors_are_right(
            lambda own: lengthened(own, first_seq(3)), lambda pool: pool.kill(pool.site)
        )

    def test_application_has_slightly_longer_cursors_as_its_site_reboots(self) -> None:
        self.lengthen_cursors_as_the_site_reboots(50)

    @open_bug("L46")
    def test_application_has_longer_cursors_that_its_blocks_have_reached(self) -> None:
        self.lengthen_cursors_as_the_site_reboots(2)

    def lengthen_cursors_as_the_site_reboots(self, by: int) -> None:
        pool = self.serving(Pool())
        pool.until_synced()
        pool.kill(pool.upper)
        pool.serve()
        pool.until_spooled()
        pool.power_off(pool.site)
        own = pool.upper.cursors.read_text()
        pool.upper.cursors.write_text(lengthened(own, by))
        pool.site.turn(load=0.3)
        pool.start()
        pool.allow_service(0.3)
        if not pool.allow(0.2, pool.alarms):
            pool.judge()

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
