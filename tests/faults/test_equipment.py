"""Larger servers, other links, longer fibres and new kinds of carrier come under load.

Each step prints the slots that site-0, which no step touches, has missed. That none does is asserted on a
virtual clock, in tests/server/growth_test.cpp and tests/cases/sim-growth-*.yaml.
"""

from pathlib import Path

from harness import FaultTest, Pool, edit, now, stretched
from harness.growth import PLACES, expect_all_follow, expect_carrier, join, wanted
from test_month import CELLS, Month

HEADINGS = "site,cell,prbs,fibre_km,antennas,scs_khz,tdd_pattern\n"


class Works:
    def __init__(self, test: FaultTest, with_crashes: bool) -> None:
        self.rows = ["roof,a,,5,1,30,", "roof,b,,5,1,30,", "mast,a,,9,1,30,"]
        self.carriers = [0, 1, 2]
        self.edits: list[tuple[str, str]] = []
        self.with_crashes = with_crashes
        self.write_sheet()
        self.pool = Pool(
            sites=2,
            etcd=True,
            settings={"cells": "sheet.csv", "carriers_per_site": CELLS},
        )
        for site in self.pool.sites:
            site.turn(load=1, sending=1 | 1 << PLACES, prbs=2)
        test.serving(self.pool)

    def write_sheet(self) -> None:
        Path("sheet.csv").write_text(HEADINGS + "\n".join(self.rows) + "\n")

    def expect_traffic(self) -> None:
        for carrier in self.carriers:
            expect_carrier(self.pool, self.pool.sites[carrier // CELLS], carrier)

    def apply(self, *edits: tuple[str, str]) -> str:
        """With crashes, one server dies while another has yet to hear of the change."""
        pool = self.pool
        self.edits += edits
        self.write_sheet()
        file = wanted(pool)
        edit(file, r"^cells:.*\n( .*\n)*", "cells: sheet.csv\n")
        for pattern, text in self.edits:
            edit(file, pattern, text)
        busiest, stale, _ = sorted(pool.servers, key=lambda one: -one.metric("code_blocks_decoded_total"))
        heal = pool.cut_from_etcd(stale) if self.with_crashes else None
        said = pool.command("apply", file).output
        if heal:
            pool.until_map_is_read(*(node for node in pool.running() if node is not stale))
            pool.kill(busiest)
            self.expect_traffic()
            pool.start(busiest)
            heal()
        expect_all_follow(pool)
        return said

    def expect_servers_ready(self) -> None:
        self.pool.expect(
            "all are ready",
            lambda: all(n.get("/readyz")[0] == 200 for n in self.pool.servers),
        )

    def nothing(self) -> None:
        """Shows what the host alone makes the cells miss."""
        self.expect_traffic()

    def larger_and_unequal_servers(self) -> None:
        pool = self.pool
        sizes = "  cores_per_server: 2\n  each_server: [{servers: 0, cores: 3, port_gbps: 400}]"
        said = self.apply(("^  cores_per_server: 1$", sizes))
        assert "server-0 takes 3 cores at its next start" in said, said
        self.expect_servers_ready()
        for server, cores in zip(pool.servers, (3, 2, 2), strict=True):
            pool.drain(server)
            pool.stop(server)
            pool.start(server)
            pool.add(server)
            self.expect_servers_ready()
            assert f"{server} has {cores} cores" in server.log()

    def faster_links(self) -> None:
        said = self.apply(("^  gbps: 100$", "  gbps: 200"), ("site_gbps: 25$", "site_gbps: 50"))
        assert "fronthaul.gbps: from 100 to 200" in said, said

    def slower_links(self) -> None:
        self.apply(("^  gbps: 200$", "  gbps: 10"), ("^  port_gbps: 100$", "  port_gbps: 25"))

    def longer_fibres(self) -> None:
        self.rows[2:] = ["mast,a,,20,1,30,", "hill,a,,35,1,30,"]
        site = self.pool.add_host("site")
        assert "The fibre of site-1: from 9 to 20 km" in self.apply()
        join(self.pool, site)
        self.carriers.append(4)

    def new_kinds_of_carrier(self) -> None:
        self.rows += ["mast,b,51,20,4,30,DDDSU", "hill,b,25,35,2,15,"]
        self.apply()
        self.carriers += [3, 5]

    def play(self) -> None:
        pool = self.pool
        for step in (
            self.nothing,
            self.larger_and_unequal_servers,
            self.faster_links,
            self.slower_links,
            self.longer_fibres,
            self.new_kinds_of_carrier,
        ):
            since = now()
            step()
            self.expect_servers_ready()
            self.expect_traffic()
            missed = Month(pool, 0).missed_slots([pool.site], since)
            slots = missed + pool.site.count("air", "pass", "fail", since=since)
            print(f"{step.__name__.replace('_', ' ')}: {missed} of {slots} slots missed")
        for node in *pool.sites, pool.upper:
            assert node.log().count(" is up in life ") == 1, f"{node} has stopped"
        assert not any(node.metric("mismatched_datagrams_total") for node in pool.nodes)
        # Its state and its third copies were laid out for one antenna.
        pool.kill(pool.sites[1])
        pool.start(pool.sites[1])
        self.expect_traffic()
        pool.judge()


class Equipment(FaultTest):
    @stretched(20)
    def test_equipment_changes_under_load(self) -> None:
        Works(self, with_crashes=False).play()

    @stretched(20)
    def test_equipment_changes_with_a_crash_in_each_step(self) -> None:
        Works(self, with_crashes=True).play()
