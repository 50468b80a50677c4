"""Each row of `size --hours` goes to the cell that it names, or is refused with the cause (W1670)."""

from harness import FaultTest, ranpool
from harness.tools import size, write

NUMBERED = "site,cell,cell_id,bandwidth_mhz\nA,1,2,100\nA,2,1,10\n"
WITH_IDS = "site,site_id,bandwidth_mhz\nA,1,100\nB,3,10\n"
MAY_BE_MERGED = "that cell's or the whole site's"


def load_of(sheet: str, columns: str, *keys: str, under_header: str = "", saved: bool = False) -> str:
    """What `size` assumes, or why it refuses. The first of `keys` is busy all day."""
    write("cells.csv", sheet)
    scenario = write("net.yaml", "cells: cells.csv\nduration_s: 0.01\npool: {servers: 3}\n")
    if saved:
        ranpool("simulate", scenario, "--out", "saved", check=False)
        scenario = scenario.with_name("saved") / "scenario.yaml"
    rows = (f"{key},{hour},{'60%' if key == keys[0] else '1%'},1%\n" for hour in range(24) for key in keys)
    write("hours.csv", f"{columns},hour,ul_prb_util,dl_prb_util\n{under_header}" + "".join(rows))
    ran, answer = size(scenario, "--hours", "hours.csv", "--quick", "--seconds", 0.1)
    return str(answer["assumed"]["load"]) if answer else ran.output


class SizeHours(FaultTest):
    def test_hours_by_cell_id_alone(self) -> None:
        right = load_of(NUMBERED, "site,cell", "A,1", "A,2")
        self.assertEqual(load_of(NUMBERED, "site,cell_id", "A,2", "A,1"), right)
        self.assertIn("keeps none", load_of(NUMBERED, "site,cell_id", "A,2", "A,1", saved=True))

    def test_hours_by_site_id_alone(self) -> None:
        self.assertEqual(load_of(WITH_IDS, "site_id", "1", "3"), load_of(WITH_IDS, "site", "A", "B"))

    def test_hours_of_a_site_that_begins_with_a_hash(self) -> None:
        loads = [load_of(f"site,prbs\n{name},273\nB,51\n", "site", name, "B") for name in ("#12", "n12")]
        self.assertEqual(*loads)

    def test_hours_of_a_namesake(self) -> None:
        self.assertIn("with site_id '2', which", load_of(WITH_IDS, "site,site_id", "B,3", "A,2"))
        twins = "site,cell,cell_id,prbs\nA,N,1,51\nA,N,2,273\n"
        self.assertIn("give its cell_id", load_of(twins, "site,cell", "A,N"))

    def test_hours_with_units_and_merged_sites(self) -> None:
        right = load_of(NUMBERED, "site,cell", "A,1", "A,2")
        self.assertEqual(load_of(NUMBERED, "site,cell", "A,1", ",2", under_header=",,h,%,%\n"), right)
        self.assertIn("if it is a total", load_of(WITH_IDS, "site", "A", "B", ""))

    def test_hours_with_merged_cells(self) -> None:
        self.assertIn(MAY_BE_MERGED, load_of(NUMBERED, "site,cell", "A,", under_header="A,1,0,60%,1%\n"))
        first = "".join(f"A,,{hour},1%,1%\n" for hour in range(24))
        self.assertEqual(
            load_of(NUMBERED, "site,cell", "A,1", under_header=first),
            load_of(NUMBERED, "site,cell", "A,1", "A,2"),
        )

    def test_hours_with_cells_merged_over_days(self) -> None:
        self.assertIn(MAY_BE_MERGED, load_of(NUMBERED, "site,cell", "A,1", "A,", "A,2", "A,"))
        self.assertIn(MAY_BE_MERGED, load_of(NUMBERED, "site,cell,day", "A,1,Mon", "A,,Tue"))

    def test_hours_with_one_cell_of_two_merged(self) -> None:
        for rows in (("A,1,Mon", "A,,Tue", "A,2,Tue"), ("A,2,Tue", "A,1,Mon", "A,,Tue")):
            self.assertIn(MAY_BE_MERGED, load_of(NUMBERED, "site,cell,day", *rows))
        self.assertIn(MAY_BE_MERGED, load_of(NUMBERED, "site,cell", "A,1", "A,"))

    def test_hours_with_a_cell_merged_past_a_site_of_one_cell(self) -> None:
        sheet = "site,cell,prbs\nA,1,51\nB,1,51\nB,2,24\n"
        self.assertIn(MAY_BE_MERGED, load_of(sheet, "site,cell", "A,1", "A,", "B,", "B,2"))

    def test_hours_with_a_cell_merged_over_sites(self) -> None:
        sheet = "site,cell,prbs\nA,1,51\nA,2,24\nB,1,51\nB,3,24\n"
        self.assertIn(MAY_BE_MERGED, load_of(sheet, "site,cell", "A,1", "B,"))
        self.assertEqual(
            load_of(sheet, "site,cell", "A,2", "B,"), load_of(sheet, "site,cell", "A,2", "B,1", "B,3")
        )
