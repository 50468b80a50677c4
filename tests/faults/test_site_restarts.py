"""What a MAC hears, and what it airs, when its program stops, dies or pauses, and when its UEs change."""

from harness import FaultTest, Pool, Record, generation_of, now

PLACES = 4
# Far beyond a slot's end and its deadline.
PAUSE_S = 0.03


def pause_in(pool: Pool, call: str) -> tuple[Record, float]:
    """Returns that call, and when the site was resumed."""
    since = now()
    pool.site.turn(pauses_in=call)
    pool.until("the site pauses", lambda: pool.site.count("paused", since=since))
    pool.until_paused(pool.site)
    pool.allow(PAUSE_S)
    resumed = now()
    pool.resume(pool.site)
    pool.serve()
    return pool.site.records("paused")[-1], resumed


class SiteRestarts(FaultTest):
    def test_site_stops_while_a_ue_is_faded(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(faded=0b1)
        pool.serve()
        self.assertEqual(pool.stop(pool.site), [0])
        self.assertEqual(pool.ledger().unanswered, [])
        pool.site.turn(faded=0)
        pool.start()
        pool.expect_service()
        pool.judge()

    def test_next_ue_gets_none_of_the_last_ones_downlink(self) -> None:
        pool = self.use(Pool(settings={"carrier.users": 1}))
        pool.site.turn(load=0, leave=0.05)
        pool.upper.turn(sync_slots=1)
        pool.start()
        pool.until(
            "UEs come and go", lambda: pool.site.count("ue_ended") >= 15 and pool.site.count("air") > 100
        )
        records = pool.site.records("ue_ended", "air")
        meant_for = {submit.slot: generation_of(submit.seq) for submit in pool.upper.records("submit")}
        present, stale = 0, []
        for record in records:
            if record.kind == "ue_ended":
                present = generation_of(record.seq)
            elif meant_for[record.slot] < present:
                stale.append(record.slot)
        self.assertEqual(stale, [])

    def test_site_crashes_with_ues_that_had_only_downlink(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(sending=0b1, keeps_ues=0)
        pool.start()
        pool.serve(20)
        pool.kill(pool.site)
        since = now()
        pool.site.turn(sending=-1)
        pool.start()
        pool.expect(
            "each place's user ends",
            lambda: len({end.place for end in pool.upper.records("end", since=since)}) == PLACES,
        )
        pool.expect_service()
        pool.judge()

    def test_site_is_paused_between_two_carriers(self) -> None:
        pool = self.serving(Pool(settings={"carriers_per_site": 3}))
        for _ in range(3):
            paused, resumed = pause_in(pool, "air")
            self.assertEqual(
                [air for air in pool.site.records("air", since=resumed) if air.slot <= paused.slot], []
            )

    def test_site_is_paused_between_two_acks(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(load=1, fades=0)
        for _ in range(3):
            paused, resumed = pause_in(pool, "pass")
            last_slot = max(plan.slot for plan in pool.site.records("plan") if plan.time < paused.time)
            self.assertEqual(
                [ack for ack in pool.site.records("pass", since=resumed) if ack.slot <= last_slot], []
            )
        pool.judge()

    def die_in(self, call: str) -> Pool:
        pool = self.serving(Pool())
        pool.site.may_exit = True
        pool.site.turn(dies_in=call, leave=0.01 if call == "ue_ended" else 0)
        pool.until("the site dies", lambda: not pool.site.is_running)
        pool.site.may_exit = False
        pool.site.turn(dies_in="", leave=0)
        pool.start(pool.site)
        return pool

    def test_mac_dies_as_it_hears_of_an_end(self) -> None:
        pool = self.die_in("ue_ended")

        def has_heard_all() -> bool:
            ended = {(end.place, end.seq) for end in pool.upper.records("end")}
            return ended <= {(heard.place, heard.seq) for heard in pool.site.records("ue_ended")}

        pool.expect("the MAC hears of each end", has_heard_all)
        pool.judge()

    def test_mac_dies_as_it_hears_of_an_ack(self) -> None:
        pool = self.die_in("pass")
        pool.expect_service()
        pool.quiet()
        ledger = pool.judge()
        self.assertEqual(ledger.delivered.keys(), ledger.acked.keys())
