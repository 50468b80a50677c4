"""The mark of an open bug excuses that bug and nothing else."""

import os
import runpy
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
SCENARIO = "{duration_s: 0.01, sites: 1, carriers_per_site: 1, simulation: {phy: modelled}}"
FAULT_TEST = """
import unittest

class MadeUp(unittest.TestCase):
    open_bugs = {bugs}

    def test_made_up(self):
        {body}
"""


class Marks(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def expect(self, status: int, says: str, *command: str | Path, **environment: str) -> None:
        done = subprocess.run(
            [sys.executable, "-B", *command], env=os.environ | environment, capture_output=True, text=True
        )
        self.assertEqual(done.returncode, status, done.stdout + done.stderr)
        self.assertIn(says, done.stdout)

    def marked_case(self, status: int, says: str, *expectations: str, scenario: str = SCENARIO) -> None:
        file = self.folder / "sim-made-up.yaml"
        file.write_text(
            "\n".join(["# open bug: X1", *(f"# expect: {one}" for one in expectations), scenario])
        )
        self.expect(status, says, TESTS / "cases/expect.py", "--program", os.environ["RANPOOL_PROGRAM"], file)

    def fault_test(self, status: int, says: str, body: str, marked: bool = True, ci: str = "") -> None:
        # It starts no pool, and so needs no namespaces.
        (self.folder / "test_made_up.py").write_text(FAULT_TEST.format(bugs=["X1"] * marked, body=body))
        play = shutil.copy(TESTS / "faults/play.py", self.folder)
        self.expect(status, says, play, "made_up", FAULTS_INSIDE="1", CI=ci)

    def test_a_case_must_show_its_bug(self) -> None:
        self.marked_case(0, "X1 showed", "promises.in_order", "not promises.downlink")
        self.marked_case(1, "did not show", "promises.in_order", "promises.downlink")

    def test_a_case_may_miss_only_its_last_expectation(self) -> None:
        self.marked_case(1, "not promises.in_order", "not promises.in_order", "not promises.downlink")

    def test_a_case_must_be_played(self) -> None:
        self.marked_case(1, "exit status 2", "not promises.downlink", scenario="no_such_key: 1")
        self.marked_case(1, "expects nothing")

    def test_a_fault_test_may_break_a_promise_only_if_it_is_marked(self) -> None:
        self.fault_test(0, "it showed", "self.fail()")
        self.fault_test(1, "A PROMISE BROKE", "self.fail()", marked=False)

    def test_a_marked_fault_test_must_show_its_bug_in_one_of_its_plays(self) -> None:
        play = runpy.run_path(str(TESTS / "faults/play.py"))
        not_shown = play["NOT_SHOWN"]
        self.fault_test(not_shown, "it did not show", "pass")
        self.assertEqual(play["until_shown"](iter([not_shown, not_shown, 0]).__next__), 0)
        self.assertEqual(play["until_shown"](lambda: not_shown), 1)
        self.assertEqual(play["until_shown"](iter([1, 0]).__next__), 1, "a failure was played again")

    def test_a_fault_tests_harness_must_work(self) -> None:
        self.fault_test(1, "THE HARNESS FAILED", "raise RuntimeError")

    def test_ci_skips_no_fault_test(self) -> None:
        self.fault_test(77, "no etcd", "self.skipTest('no etcd')")
        self.fault_test(1, "no etcd", "self.skipTest('no etcd')", ci="true")
