"""The answer of `size` holds in each hour, and its figures mean what the manual says (V750 to V755)."""

import re
from collections.abc import Callable, Iterable

from harness import FaultTest, ranpool
from harness.tools import BROKEN, REFUSED, simulate, size, write

AMPLE = "cells: cells.csv\ncarrier: {tdd: DDDSU}\nfronthaul: {site_gbps: 400}\npool: {port_gbps: 400}\n"
LOADS = "ul_prb_util,dl_prb_util"
Cell = tuple[str, str, str]


def table(name: str, header: str, rows: Iterable[str]) -> None:
    write(name, "\n".join([header, *rows, ""]))


class SizeDay(FaultTest):
    def assert_holds_at(
        self, then: int, columns: str, cells: list[Cell], load: Callable[[str, int], str]
    ) -> None:
        table(
            "cells.csv", f"site,cell,{columns},{LOADS}", (f"{s},{c},{k},{load(s, then)}" for s, c, k in cells)
        )
        hours = (f"{site},{cell},{hour},{load(site, hour)}" for site, cell, _ in cells for hour in range(24))
        table("hours.csv", f"site,cell,hour,{LOADS}", hours)
        ran, _ = size(write("net.yaml", AMPLE), "--hours", "hours.csv", "--runs", 4, "--seconds", 0.3)
        self.assertEqual(ran.status, 0)
        report = simulate("size/sized.yaml", "cells=cells.csv", "duration_s=0.5", "simulation.phy=modelled")
        self.assertLessEqual(report["uplink"]["refused_prb_share"], 0.001)
        self.assertLessEqual(report["downlink"]["blank_share"], 0.005)

    def test_size_holds_the_hour_of_the_tdd_carriers(self) -> None:
        def load(site: str, hour: int) -> str:
            return {("O", 10): "25%,15%", ("V", 21): "30%,45%"}.get((site[0], hour), "1%,2%")

        cells = [(f"Office {n}", cell, "TDD,30,100,4") for n in range(5) for cell in "ABC"]
        cells += [(f"Village {n}", cell, "FDD,15,20,2") for n in range(8) for cell in "ABC"]
        self.assert_holds_at(10, "duplex,scs_khz,bandwidth_mhz,antennas", cells, load)

    def test_size_sees_one_sites_own_peak_hour(self) -> None:
        def load(site: str, hour: int) -> str:
            return {("O", 10): "19%,26%", ("A", 21): "45%,60%"}.get((site[0], hour), "1%,2%")

        cells = [(f"Office {n}", cell) for n in range(8) for cell in "ABC"] + [
            ("Arena", c) for c in "ABCDEFGHI"
        ]
        table("cells.csv", "site,cell,antennas,ul_layers,dl_layers", (f"{s},{c},4,2,4" for s, c in cells))
        table(
            "hours.csv", f"site,hour,{LOADS}", (f"{s},{h},{load(s, h)}" for s, _ in cells for h in range(24))
        )
        ran, _ = size(write("net.yaml", AMPLE), "--hours", "hours.csv", "--runs", 2, "--seconds", 0.2)
        self.assertIn("One site is a limit: Arena", ran.output)

    def test_size_reads_hours_under_the_sheets_headings(self) -> None:
        def with_hours_under(heading: str) -> tuple[int, str, str]:
            rows = (f"A,{cell},{hour},{load},{load},Monday" for cell, load in loads for hour in range(24))
            table("hours.csv", f"site,{heading},hour,{LOADS},Weekday", rows)
            ran, answer = size("net.yaml", "--hours", "hours.csv", "--quick", "--seconds", 0.1)
            return ran.status, answer["assumed"]["load"] if answer else "", ran.output

        loads = [("wide", "2%"), ("narrow", "40%")]
        table("cells.csv", "site,Sector,bandwidth_mhz", ["A,wide,100", "A,narrow,10"])
        write("net.yaml", AMPLE + "cells_columns: {cell: Sector}\n")
        status, load, output = with_hours_under("Sector")
        self.assertEqual((status, load), (0, with_hours_under("cell")[1]))
        self.assertIn("'Weekday' is left out", output)
        status, _, output = with_hours_under("Layer name")
        self.assertEqual(status, REFUSED)
        self.assertIn("'Layer name'", output)

    def test_size_reads_a_long_table_of_hours(self) -> None:
        table("cells.csv", "site,bandwidth_mhz", ["Harbour,10"])
        table(
            "hours.csv", f"site,hour,{LOADS}", (f"Harbour,{row % 24},5\u00a0%,10%" for row in range(300_000))
        )
        ran, _ = size(write("net.yaml", AMPLE), "--hours", "hours.csv", "--quick", "--seconds", 0.1)
        self.assertEqual(ran.status, 0)

    def test_size_counts_upper_nodes_for_the_hours(self) -> None:
        def uppers(load_in_the_sheet: str, *options: str) -> int:
            rows = (f"S{site},{cell},100,4,2,4,{load_in_the_sheet}" for site in range(8) for cell in "ABC")
            table("cells.csv", f"site,cell,bandwidth_mhz,antennas,ul_layers,dl_layers,{LOADS}", rows)
            size(
                write("net.yaml", AMPLE),
                "--hours",
                "hours.csv",
                "--quick",
                "--runs",
                2,
                "--seconds",
                0.1,
                *options,
            )
            return int(re.findall(r"uppers: (\d+)", ranpool("scenario", "size/sized.yaml").output)[0])

        table(
            "hours.csv",
            f"site,hour,{LOADS}",
            (f"S{s},{hour},15%,60%" for s in range(8) for hour in range(24)),
        )
        needed = uppers("15%,60%")
        self.assertGreater(needed, 1)
        self.assertEqual(uppers("1%,1%"), needed)
        self.assertEqual(uppers("1%,1%", "--set", "pool.uppers=1"), 1)

    def test_size_counts_no_run_as_held_that_its_report_does_not_hold(self) -> None:
        coarse = "sites: 3\ncarriers_per_site: 3\nsimulation: {phy: modelled}\nfronthaul: {compression: 5}\n"
        ran, answer = size(write("net.yaml", coarse), "--runs", 4, "--seconds", 0.3)
        self.assertEqual(answer["confidence"]["held"], 0)
        self.assertEqual(ran.status, BROKEN)
        self.assertIn("first tries failed", answer["confidence"]["failure"])

    def test_size_gives_a_box_its_sites_rows_of_the_trace(self) -> None:
        rows = (
            f"{slot},1,{carrier},{slot % 16},230,20,2" for slot in range(360, 400) for carrier in range(3)
        )
        table("trace.csv", "slot,site,carrier,user,prbs,mcs,layers", ["10,0,0,0,4,5,1", *rows])
        network = "duration_s: 0.21\nsites: 2\ncarriers_per_site: 3\ncarrier: {antennas: 2, ul_layers: 2}\n"
        network += "traffic: {trace: trace.csv}\nfronthaul: {site_gbps: 100}\n"
        _, answer = size(write("net.yaml", network), "--runs", 2)
        boxes = answer["box_at_each_site"]
        self.assertLess(boxes["smallest_box"], boxes["largest_box"])
        report = simulate(
            "net.yaml",
            f"pool={{servers: 2, sharing: false, port_gbps: 1000, cores_per_server: {boxes['largest_box']}}}",
            "fronthaul={distance_km: 0, gbps: 1000, site_gbps: 1000}",
            "simulation={bundles: false, phy: modelled}",
        )
        self.assertLessEqual(report["uplink"]["refused_prb_share"], 0.001)
