"""The folders of src/ are those in the table of docs/architecture.md, and includes point up that table."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent.parent
SOURCE = ROOT / "src"


def documented_rows() -> dict[str, int]:
    table = (ROOT / "docs" / "architecture.md").read_text().split("| Folder of `src/`")[1]
    cells = re.findall(r"^\| (`.+?`) \|", table, re.MULTILINE)
    return {name: row for row, cell in enumerate(cells) for name in re.findall(r"`(\w+)`", cell)}


def dependencies() -> dict[tuple[str, str], str]:
    """Each pair of a folder and another that it includes, with a file that does so."""
    found = {}
    for path in SOURCE.rglob("*"):
        if path.suffix in (".h", ".cpp"):
            file = path.relative_to(SOURCE)
            for header in re.findall(r'^#include "(\w+/.+?)"', path.read_text(), re.MULTILINE):
                own, used = file.parts[0], header.split("/")[0]
                if own != used:
                    found[own, used] = str(file)
    return found


class Layers(unittest.TestCase):
    def test_the_table_has_every_folder(self) -> None:
        self.assertEqual(set(documented_rows()), {path.name for path in SOURCE.iterdir() if path.is_dir()})

    def test_no_folder_includes_a_later_one_and_no_two_each_other(self) -> None:
        rows, uses = documented_rows(), dependencies()
        for (own, used), file in uses.items():
            self.assertLessEqual(rows[used], rows[own], f"{file} includes from {used}/")
            self.assertNotIn((used, own), uses, f"{file} includes from {used}/, which includes from {own}/")

    def test_only_the_program_includes_the_rig(self) -> None:
        self.assertEqual({own for own, used in dependencies() if used == "rig"}, {"cli"})
