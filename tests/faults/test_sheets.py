"""A sheet is read as its author meant, or refused with the cause (P123, P126)."""

from harness import FaultTest, Ran, ranpool
from harness.tools import REFUSED, write


def read(sheet: str, more: str = "") -> Ran:
    write("cells.csv", sheet)
    scenario = write("net.yaml", "cells: cells.csv\npool: {servers: 3}\n" + more)
    return ranpool("scenario", scenario, check=False)


class Sheets(FaultTest):
    def assert_read_or_refused(self, ran: Ran, carriers: int, sites: int) -> None:
        if ran.status != REFUSED:
            self.assertIn(f" {carriers} carriers at {sites} sites", ran.output)

    def test_site_whose_name_begins_like_a_total(self) -> None:
        rows = ["Harbour,Harbour Cell 1", "Summit,Summit Cell 1", "Summit,Summit Cell 2"]
        rows += ["Meanwood Row,A", "Sumner Site 2,A"]
        ran = read("site,cell,bandwidth_mhz\n" + "".join(f"{row},100\n" for row in rows))
        self.assert_read_or_refused(ran, carriers=5, sites=4)

    def test_subtotals_of_regions(self) -> None:
        rows = ["North,Harbour,40", "North,Mill,60", "North Total,,100"]
        rows += ["South,Ridge,20", "South,Tollgate,40", "South Total,,60", "Grand Total,,160"]
        ran = read("\n".join(["region,site,bandwidth_mhz", *rows, ""]), "cells_ignore: [region]\n")
        self.assert_read_or_refused(ran, carriers=4, sites=4)

    def test_title_with_the_words_of_a_header(self) -> None:
        for title in (
            "Busy hour load by site",
            "Site bandwidth report",
            "Site PRB utilisation, March",
            "# site list with bandwidth per carrier",
            "# one row per site and carrier; antennas are receive streams",
        ):
            with self.subTest(title):
                ran = read(f"{title}\nsite,bandwidth_mhz,ul_prb_util\nA,100,10%\nB,40,20%\n")
                self.assertIn(" 2 carriers at 2 sites", ran.output)
