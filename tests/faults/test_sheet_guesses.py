"""A sheet's rows and units are read as its author meant, or refused with the cause (P120, P123, P126)."""

from harness import FaultTest, Ran, ranpool
from harness.tools import REFUSED, write


def read(sheet: str, more: str = "", *options: str) -> Ran:
    write("cells.csv", sheet)
    scenario = write("net.yaml", "cells: cells.csv\npool: {servers: 3}\n" + more)
    return ranpool("scenario", scenario, *options, check=False)


class SheetGuesses(FaultTest):
    def assert_read_or_refused(self, ran: Ran, words: str) -> None:
        if ran.status != REFUSED:
            self.assertIn(words, ran.output)

    def test_comment_that_names_two_columns(self) -> None:
        ran = read("# site, cell\nsite,bandwidth_mhz\nA,20\nB,40\n")
        self.assert_read_or_refused(ran, " 2 carriers at 2 sites")

    def test_merged_row_with_average_in_an_ignored_column(self) -> None:
        sheet = "site,cell,bandwidth_mhz,coverage\nA,1,100,Good\n,2,100,Average\n,3,100,Good\nB,1,100,Poor\n"
        self.assert_read_or_refused(read(sheet, "cells_ignore: [coverage]\n"), " 4 carriers at 2 sites")

    def test_word_of_a_mapped_heading_that_is_no_unit(self) -> None:
        for column, heading, value, row in (
            ("ul_prb_util", "UL util 95th pct", "0.35", '"A",273,1,15,0.35,'),
            ("fibre_km", "Distance to M-hub", "12", '"A",273,1,12,'),
        ):
            with self.subTest(heading):
                ran = read(f"site,{heading}\nA,{value}\n", f"cells_columns: {{{column}: {heading}}}\n")
                self.assert_read_or_refused(ran, row)

    def test_total_beside_a_count_of_sites(self) -> None:
        ran = read("region,site,bandwidth_mhz\nN,A,40\nN,B,60\nTotal,2,100\n", "cells_ignore: [region]\n")
        self.assert_read_or_refused(ran, " 2 carriers at 2 sites")

    def test_totals_in_other_spellings(self) -> None:
        for label in "Gesamtergebnis", "GRAND_TOTAL", "Total*":
            with self.subTest(label):
                ran = read(f"site,bandwidth_mhz\nA,40\nB,60\n{label},100\n")
                self.assert_read_or_refused(ran, " 2 carriers at 2 sites")

    def test_one_column_with_a_quoted_comma(self) -> None:
        self.assertIn(" 2 carriers at 2 sites", read('site\n"Harbour, East"\nMill\n').output)
