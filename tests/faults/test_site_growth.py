"""A site gains carriers and users beyond the pool's first numbers. tests/server counts the others' slots."""

import json

from harness import FaultTest, Node, Pool, edit, now
from harness.growth import PLACES, expect_all_follow, expect_each_place, wanted
from harness.system import Word

SHEET: dict[str, Word] = {"cells": '"site,cell\\nroof,a\\nmast,a"'}
WITH_BAND = "roof,a,51 roof,b,51 mast,a,51"
NEW_BAND = 1_000_001


def apply(pool: Pool, cells: str, users: int = PLACES) -> str:
    file = wanted(pool, cells)
    edit(file, r"users: \d+$", f"users: {users}")
    return pool.command("apply", file).output


def until_restart_is_due(pool: Pool, site: Node, times: int = 1) -> None:
    pool.expect(f"{site} asks for a restart", lambda: site.log().count("Restart it") >= times)


def expect_band(pool: Pool, users: int = PLACES) -> None:
    since = now()
    expect_each_place(pool, pool.site, 2 * users)
    pool.expect(
        "the new band has downlink",
        lambda: sum(slot.place == NEW_BAND for slot in pool.site.records("air", since=since)) >= 30,
    )


class SiteGrowth(FaultTest):
    def test_largest_site_gains_a_band_under_load(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True, settings=SHEET))
        self.assertIn("Restart site-0 ", apply(pool, WITH_BAND))
        until_restart_is_due(pool, pool.site)
        pool.expect_service()
        pool.stop(pool.site)
        pool.start()
        expect_band(pool)
        pool.expect_service()
        pool.judge()
        self.assertEqual(pool.sites[1].records("ue_ended"), [])
        self.assertNotIn("Restart it", pool.sites[1].log() + pool.upper.log())

    def test_carriers_gain_users_under_load_site_by_site(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        self.assertIn("Restart each site", apply(pool, "", users=7))
        for site in pool.sites:
            until_restart_is_due(pool, site)
            pool.expect_service()
            pool.kill(site)
            pool.start()
            expect_each_place(pool, site, 7)
        pool.judge()
        self.assertEqual([end for end in pool.upper.records("end") if end.place < 2 * PLACES], [])

    def test_divided_site_grows_twice_through_crashes_and_its_reboot(self) -> None:
        divided: dict[str, Word] = {"pool.largest_group": 0.2, "pool.cores_per_server": 2, "pool.shards": 2}
        pool = self.serving(Pool(sites=2, etcd=True, settings=SHEET | divided))
        apply(pool, WITH_BAND)
        self.assertEqual(json.loads((pool.folder / "applied.json").read_text())["sites"][0]["groups"], [0, 1])
        pool.kill(pool.upper, pool.servers[0])
        until_restart_is_due(pool, pool.site)
        pool.kill(pool.site)
        pool.start()
        expect_band(pool)
        apply(pool, WITH_BAND, users=6)
        until_restart_is_due(pool, pool.site, 2)
        pool.kill(pool.site, pool.servers[1])
        pool.start()
        expect_band(pool, 6)
        # Only the servers then have the last blocks.
        pool.power_off(pool.upper)
        pool.serve(100)
        pool.power_off(pool.site)
        pool.start()
        expect_band(pool, 6)
        pool.judge()

    def test_site_grows_while_only_it_has_the_last_copies(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True, settings=SHEET))
        apply(pool, WITH_BAND)
        until_restart_is_due(pool, pool.site)
        pool.kill(pool.site)
        pool.start()
        expect_band(pool)
        pool.power_off(pool.upper)
        pool.serve(100)
        apply(pool, WITH_BAND, users=6)
        expect_all_follow(pool)
        pool.destroy(*pool.servers)
        pool.kill(pool.site)
        pool.start()
        expect_band(pool, 6)
        pool.judge()

    def test_application_that_keeps_its_network_gets_no_later_number(self) -> None:
        pool = Pool(sites=2, etcd=True, settings=SHEET)
        pool.upper.turn(follows=0)
        apply(self.serving(pool), WITH_BAND)
        until_restart_is_due(pool, pool.site)
        pool.kill(pool.site)
        pool.start()
        pool.expect("the upper node says why", lambda: "waits until it has" in pool.upper.log())
        pool.expect_service(50, pool.sites[1])
        self.assertEqual([one for one in pool.upper.record.read() if one.place >= NEW_BAND], [])
        pool.stop(pool.upper)
        pool.start()
        expect_band(pool)
        pool.judge()
