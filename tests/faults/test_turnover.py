"""A place's next UE gets none of the last one's downlink, whatever the clocks and the ledger say (P4)."""

from harness import FaultTest, Pool, now
from harness.records import generation_of


def stale_slots(pool: Pool) -> list[int]:
    """Of the first site, which has one place."""
    records = pool.site.records("ue_ended", "air")
    meant_for = {one.slot: generation_of(one.seq) for one in pool.upper.records("submit") if one.place == 0}
    present, stale = 0, []
    for record in records:
        if record.kind == "ue_ended":
            present = generation_of(record.seq)
        elif meant_for[record.slot] < present:
            stale.append(record.slot)
    return stale


class Turnover(FaultTest):
    def test_ues_come_and_go_at_a_site_whose_clock_is_behind(self) -> None:
        pool = self.use(Pool(sites=3, settings={"carrier.users": 1, "harq.deadline_us": 6000}))
        for site in pool.sites:
            site.turn(load=0, leave=0.05)
        pool.upper.turn(sync_slots=1)
        pool.site.host.set_clock(-0.004)
        pool.start()
        pool.expect(
            "UEs come and go", lambda: pool.site.count("ue_ended") >= 15 and pool.site.count("air") > 100
        )
        self.assertEqual(stale_slots(pool), [])

    def test_application_returns_from_a_backup_with_downlink_for_an_ended_ue(self) -> None:
        self.restore_beside_an_ended_ue(site_reboots=False)

    def test_application_returns_from_a_backup_with_downlink_for_a_rebooted_site(self) -> None:
        self.restore_beside_an_ended_ue(site_reboots=True)

    def restore_beside_an_ended_ue(self, site_reboots: bool) -> None:
        pool = self.use(Pool(settings={"carrier.users": 1}))
        pool.site.turn(load=0.1)
        pool.start()
        pool.serve(20)
        backup, ended = pool.upper.ledgers.read_bytes(), pool.site.count("ue_ended")
        pool.site.turn(leave=0.02)
        pool.until("a UE leaves", lambda: pool.site.count("ue_ended") > ended)
        pool.site.turn(leave=0)
        pool.serve(20)
        pool.quiet()
        pool.until_synced()
        pool.allow(0.02)
        pool.kill(pool.upper)
        pool.upper.ledgers.write_bytes(backup)
        if site_reboots:
            pool.power_off(pool.site)
        # The site does not hear the new life, and so does not repeat its marks.
        heal = pool.cut([pool.upper], [pool.site], one_way=True)
        # Servers that answered would have the backup refused, and `adopt` would then end every UE.
        heal_servers = pool.cut([pool.upper], pool.servers)
        pool.start()
        pool.until("it has its site", lambda: pool.upper.metric("sites_held"))
        heal_servers()
        pool.until("it hands slots in", lambda: pool.upper.count("submit", since=pool.upper.started) > 100)
        heal()
        aired = pool.site.count("air")
        pool.expect("the downlink is back", lambda: pool.site.count("air") > aired + 100)
        self.assertEqual(stale_slots(pool), [])

    def test_site_restarts_while_the_end_of_a_ue_is_not_synced(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(load=0.1, leave=0.01)
        pool.start()
        pool.until("UEs end", lambda: pool.site.count("ue_ended") > 6)
        pool.upper.turn(sync_slots=0)
        pool.until("it stops syncing", pool.upper.has_turned)
        pool.until(
            "UEs wait for their ends", lambda: pool.site.count("left") >= pool.site.count("ue_ended") + 4
        )
        pool.kill(pool.site)
        pool.start()
        since = now()
        pool.expect("the downlink airs", lambda: pool.site.count("air", since=since) > 50)
