"""A sheet's rows and units are read as its author meant, or refused with the cause (P120, P123, P126)."""

from pathlib import Path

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

    def assert_refused(self, ran: Ran, cause: str) -> None:
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn(cause, ran.output)

    def test_stray_quotes_swallow_no_rows(self) -> None:
        for rows in (
            'A,100,"\nB,100,"',
            'A,100,",x\nB,100,",x',
            '"A,100\n"B",100',
            'A,100,"roof,x\nB,100,dish of 12",x',
        ):
            with self.subTest(rows):
                ran = read(f"site,bandwidth_mhz,note,more\n{rows}\nC,100\n", "cells_ignore: [note, more]\n")
                self.assert_refused(ran, "lines 2 to 3")

    def test_note_of_several_lines_is_one_value(self) -> None:
        sheet = 'note,site,bandwidth_mhz\n"""Top"" roof\n1 High St, Leeds, UK",A,100\n"x\n",B,100\n'
        self.assertIn(" 2 carriers at 2 sites", read(sheet, "cells_ignore: [note]\n").output)

    def test_sheet_in_a_code_page(self) -> None:
        sheet = "site,bandwidth_mhz\n东门,100\n东缅,100\n"
        self.assertIn(" 2 carriers at 2 sites", read(sheet).output)
        Path("cells.csv").write_text(sheet, encoding="gbk")
        self.assert_refused(ranpool("scenario", "net.yaml", check=False), "cells.csv:2: this is not UTF-8")

    def test_rows_of_statistics_are_no_sites(self) -> None:
        sheet = "site,bandwidth_mhz\nMax Planck,40\nAll Saints,60\n"
        self.assertIn(" 2 carriers at 2 sites", read(sheet).output)
        for label in "Mittelwert", "Moyenne:", "Max", "Median", "Overall", "ALL", "Итого", "平均":
            with self.subTest(label):
                self.assert_refused(read(f"{sheet}{label},50\n"), "may be a total")

    def test_heading_with_a_factor_before_its_unit(self) -> None:
        def under(heading: str) -> Ran:
            return read(f"site,{heading}\nA,35\n", f"cells_columns: {{ul_prb_util: {heading}}}\n")

        self.assert_refused(under("UL PRB util (0.1%)"), "a factor before its unit")
        for heading in "UL util (0-100%)", "UL util week 10 (%)":
            self.assertIn(",0.35,", under(heading).output)
