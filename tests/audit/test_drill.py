"""Short drills, with the application built from nothing but the installation that RANPOOL_PREFIX names."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

import drill
import episodes
import testimony
from findings import Findings

PREFIX = Path(os.environ["RANPOOL_PREFIX"])
PROGRAM = PREFIX / "bin" / "ranpool"
SMALL = ("carriers_per_site=1", "carrier.prbs=51", "carrier.users=8", "traffic.uplink_load=0.2")


class Drill(unittest.TestCase):
    build: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.build = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        options = ["-GNinja", "-DCMAKE_BUILD_TYPE=Release", f"-DCMAKE_PREFIX_PATH={PREFIX}"]
        subprocess.run(
            ["cmake", "-S", Path(__file__).parent / "witness", "-B", cls.build, *options], check=True
        )
        subprocess.run(["cmake", "--build", cls.build], check=True)

    def setUp(self) -> None:
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def play(self, *words: str) -> Findings:
        usual = [f"--program={PROGRAM}", f"--witness={self.build / 'witness'}", f"--out={self.out}"]
        usual += ["--sites=2", "--servers=3", "--time-scale=20", "--every=2", "--sync-ms=100"]
        found = drill.run(drill.parser().parse_args([*usual, *(f"--set={one}" for one in SMALL), *words]))
        self.assertGreater(found.counts["delivered"], 100)
        return found

    def test_nothing_is_lost_while_a_copy_is_left(self) -> None:
        kinds = ["--kind=office-emptied", "--kind=site-and-servers", "--kind=both-ends", "--kind=two-servers"]
        kinds.append("--kind=site-old-unseen")
        if "RANPOOL_MAY_MOUNT" in os.environ:
            kinds += ["--kind=full-disks", "--small-disks"]
        found = self.play(*kinds)
        self.assertFalse(found.promises_broken() - {"on_time"}, found.examples)
        self.assertGreater(found.counts["left to a spool or the site"], 0)

    def test_a_server_that_is_asked_to_stop_holds_copies_until_it_has(self) -> None:
        stop = [("server", [episodes.Blow("server-0", "term", 0.3, 0.5, "state")]), ("server", [])]
        with patch.object(episodes.Episodes, "draw", return_value=stop):
            found = self.play()
        self.assertFalse(found.promises_broken() - {"on_time"}, found.examples)

    def test_a_site_reboots_while_its_holders_are_silent(self) -> None:
        found = self.play("--kind=split", "--kind=site-returns", "--servers=4", "--every=4")
        self.assertFalse(found.promises_broken() - {"on_time"}, found.examples)
        self.assertGreater(found.counts["ended"], 0)

    def test_a_blackouts_losses_are_named_and_the_ledger_is_what_counts(self) -> None:
        found = self.play("--kind=blackout")
        self.assertLessEqual(found.broken.keys(), {"lost_with_every_copy", "refused_late"}, found.examples)

        ledger = self.out / "disks" / "upper-0" / "ledger"
        os.truncate(ledger, ledger.stat().st_size // 2)
        found = testimony.judge(
            PROGRAM, self.build / "witness", ledger, [self.out / "pool"], self.out / "run"
        )
        self.assertIn("lost_in_silence", found.broken)
