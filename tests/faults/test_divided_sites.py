"""A site whose carriers form several groups is still one site, through each fault."""

import json

from harness import FaultTest, Pool
from harness.growth import apply, apply_stopped, expect_all_follow, expect_carrier, wanted
from harness.system import Word

# No two carriers of 51 PRBs fit one group.
DIVIDED: dict[str, Word] = {
    "carriers_per_site": 3,
    "pool.largest_group": 0.2,
    "pool.cores_per_server": 3,
}


def expect_carriers(pool: Pool, count: int = 3) -> None:
    for carrier in range(count):
        expect_carrier(pool, pool.site, carrier)


class DividedSites(FaultTest):
    def test_divided_site_is_served_through_kills_and_its_reboot(self) -> None:
        pool = self.serving(Pool(settings=DIVIDED))
        pool.expect(
            "each server owns a group",
            lambda: all(server.metric("code_blocks_decoded_total") > 20 for server in pool.servers),
        )
        for node in pool.nodes:
            pool.kill(node)
            if node in pool.servers:
                expect_carriers(pool)
            pool.start(node)
            pool.until(f"{node} answers", node.metrics)
            expect_carriers(pool)
        pool.power_off(pool.site)
        pool.start()
        expect_carriers(pool)
        pool.judge()

    def test_divided_site_reboots_while_only_the_servers_have_its_blocks(self) -> None:
        pool = self.serving(Pool(settings=DIVIDED))
        pool.power_off(pool.upper)
        pool.serve(150)
        pool.power_off(pool.site)
        pool.start()
        expect_carriers(pool)
        pool.judge()

    def test_divided_site_has_the_last_copies_of_all_groups(self) -> None:
        pool = self.serving(Pool(settings=DIVIDED))
        pool.power_off(pool.upper)
        pool.serve(150)
        pool.destroy(*pool.servers)
        pool.start()
        expect_carriers(pool)
        pool.judge()

    def test_whole_site_is_divided_in_a_stop_while_its_blocks_wait(self) -> None:
        pool = self.serving(Pool(etcd=True, settings=DIVIDED | {"pool.largest_group": "site"}))
        pool.leave_blocks_waiting()
        pool.power_off(pool.site)
        pool.kill(*pool.servers)
        file = wanted(pool)
        file.write_text(file.read_text().replace("\npool:\n", "\npool:\n  largest_group: 0.2\n"))
        apply_stopped(pool, file)
        self.assertIn('"groups":[0,1,2]', (pool.folder / "applied.json").read_text())
        pool.site.turn(load=0.3)
        pool.start()
        expect_carriers(pool)
        pool.judge(may_alarm=True)

    def test_new_band_becomes_one_more_group_under_load(self) -> None:
        rows = ["roof,a", "roof,b", "mast,a", "mast,b", "mast,c"]
        sheet = "\\n".join(["site,cell", *rows])
        pool = self.serving(Pool(sites=2, etcd=True, settings=DIVIDED | {"cells": f'"{sheet}"'}))
        heal = pool.cut_from_etcd(pool.servers[1])
        apply(pool, " ".join(f"{row},51" for row in [*rows, "roof,c"]))
        # The new group does without a server that has the old settings.
        expect_carriers(pool)
        heal()
        expect_all_follow(pool)
        applied = json.loads((pool.folder / "applied.json").read_text())
        self.assertEqual(applied["sites"][0]["groups"], [0, 1, 2])
        expect_carriers(pool)
        pool.kill(pool.servers[0])
        expect_carriers(pool)
        pool.judge()
