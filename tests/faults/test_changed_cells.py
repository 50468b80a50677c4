"""A carrier's number outlasts its cell, and the two ends of a site read a change at different times."""

from harness import FaultTest, Node, Pool, now
from harness.growth import PLACES, apply, expect_carrier
from harness.records import generation_of


def change(pool: Pool, cells: str, *told: Node) -> None:
    since = now()
    apply(pool, cells)
    pool.until(f"{told} are told", lambda: all(node.count("network", since=since) for node in told))


def aired_since_the_application_was_told(pool: Pool, carrier: int) -> set[int]:
    told = pool.upper.records("network")[-1].time
    for _ in range(2):
        expect_carrier(pool, pool.site, 0)
    submitted = {one.slot for one in pool.upper.records("submit", since=told) if one.place == carrier}
    return submitted & {one.slot for one in pool.site.records("air") if one.place == carrier}


def users_of_second_cell(pool: Pool, since: float = 0) -> set[tuple[int, int]]:
    acks = pool.site.records("pass", since=since)
    return {(ack.place, generation_of(ack.seq)) for ack in acks if ack.place >= PLACES}


class ChangedCells(FaultTest):
    def two_cells(self, follows: int = 1) -> Pool:
        pool = Pool(etcd=True, settings={"carriers_per_site": 2})
        pool.site.turn(follows=follows)
        apply(self.serving(pool), "roof,a,51 roof,b,51")
        pool.until_map_is_read(*pool.nodes)
        return pool

    def expect_new_users(self, pool: Pool, former: set[tuple[int, int]], since: float) -> None:
        expect_carrier(pool, pool.site, 1)
        self.assertEqual(users_of_second_cell(pool, since) & former, set())
        pool.judge()

    def test_removed_cell_that_decoded_nothing_pages_no_more(self) -> None:
        pool = self.two_cells()
        usual = pool.site.knobs["snr_db"]
        pool.site.turn(snr_db=-3, load=1)
        pool.until("both cells fail", lambda: pool.site.metric("failing_carriers") == 2)
        change(pool, "roof,a,51", pool.site)
        pool.site.turn(snr_db=usual, load=0.3)
        pool.expect("no cell fails", lambda: pool.site.metric("failing_carriers") == 0)

    def test_site_that_lags_airs_nothing_of_a_new_cell(self) -> None:
        pool = self.two_cells()
        heal = pool.cut_from_etcd(pool.site)
        change(pool, "roof,a,51 roof,c,24", pool.upper)
        self.assertEqual(aired_since_the_application_was_told(pool, 1), set())
        former = users_of_second_cell(pool)
        heal()
        pool.until("the site is told", lambda: pool.site.count("network"))
        self.expect_new_users(pool, former, now() + 0.01)

    def test_application_that_lags_gets_no_block_of_a_new_cell(self) -> None:
        pool = self.two_cells()
        heal = pool.cut_from_etcd(pool.upper)
        change(pool, "roof,a,51 roof,c,24", pool.site)
        told = pool.site.records("network")[-1].time
        for _ in range(2):
            expect_carrier(pool, pool.site, 0)
        self.assertEqual([one for one in pool.site.records("air", since=told) if one.place == 1], [])
        self.assertEqual([one for one in pool.site.records("receive", since=told) if one.place >= PLACES], [])
        heal()
        expect_carrier(pool, pool.site, 1)
        pool.judge()

    def test_cell_is_replaced_by_one_as_wide_while_its_site_is_down(self) -> None:
        pool = self.two_cells(follows=0)
        apply(pool, "roof,a,51 roof,c,51")
        pool.until_map_is_read(*pool.nodes)
        pool.kill(pool.site)
        former, since = users_of_second_cell(pool), now()
        pool.start()
        self.expect_new_users(pool, former, since)

    def test_cell_keeps_its_users_through_a_crash_while_another_is_being_removed(self) -> None:
        pool = self.two_cells()
        change(pool, "roof,a,51 roof,c,51", pool.site, pool.upper)
        pool.until("the last cell's users have ended", lambda: pool.upper.count("end") >= PLACES)
        expect_carrier(pool, pool.site, 1)
        since = now()
        pool.until("each place has a user", lambda: len(users_of_second_cell(pool, since)) >= PLACES)
        pool.kill(pool.upper)
        change(pool, "roof,c,51", pool.site)
        pool.kill(pool.site)
        users, since = users_of_second_cell(pool, since), now()
        pool.start()
        expect_carrier(pool, pool.site, 1)
        self.assertLessEqual(users_of_second_cell(pool, since), users)
        pool.judge()

    def test_radio_gets_no_slot_of_a_removed_cell(self) -> None:
        pool = self.two_cells()
        pool.cut_from_etcd(pool.upper)
        change(pool, "roof,a,51", pool.site)
        told = pool.site.records("network")[-1].time
        expect_carrier(pool, pool.site, 0)
        self.assertEqual([one for one in pool.site.records("air", since=told) if one.place == 1], [])

    def test_blocks_behind_open_ones_of_a_removed_cell_are_delivered(self) -> None:
        pool = self.two_cells()
        pool.site.turn(fades=0.6, load=0.8, sending=0xF0)
        pool.serve(100)
        change(pool, "roof,a,51", pool.site)
        pool.judge()
        pool.expect("its users end", lambda: pool.upper.count("end") > 0)
        pool.drain(pool.site)
