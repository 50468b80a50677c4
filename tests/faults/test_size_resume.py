"""`size` goes on after a stop, and its estimate has the answer's keys."""

from pathlib import Path

from harness import FaultTest
from harness.tools import size, write

SMALL = "sites: 2\ncarriers_per_site: 1\ncarrier: {prbs: 51}\n"
SHORT = ("--runs", 2, "--seconds", 0.05)


class SizeResume(FaultTest):
    def test_size_goes_on_where_it_was_stopped(self) -> None:
        _, whole = size(write("net.yaml", SMALL), *SHORT)
        log = Path("size/runs.jsonl")
        log.write_bytes(log.read_bytes()[: log.stat().st_size // 2])
        ran, resumed = size("net.yaml", *SHORT)
        self.assertIn("Going on from", ran.output)
        self.assertEqual(resumed, whole)
        ran, _ = size("net.yaml", *SHORT, "--set", "seed=2")
        self.assertNotIn("Going on from", ran.output)

    def test_size_estimates_with_the_same_keys(self) -> None:
        _, full = size(write("net.yaml", SMALL), *SHORT)
        _, quick = size("net.yaml", *SHORT, "--quick")
        self.assertEqual((full["mode"], quick["mode"]), ("simulated", "estimated"))
        for part in ("limits", "confidence", "without_multicast"):
            self.assertEqual(list(quick[part]), list(full[part]))
        self.assertEqual(list(quick), list(full))

    def test_size_that_finds_none_leaves_no_earlier_answer(self) -> None:
        size(write("net.yaml", SMALL), *SHORT, "--quick")
        hopeless = (
            "--runs",
            2,
            "--set",
            "duration_s=0.05",
            "--set",
            "events=[{at_s: 0, do: impair, loss: 0.4}]",
        )
        self.assertEqual(size("size/sized.yaml", *hopeless)[1], {})
        self.assertEqual(sorted(file.name for file in Path("size").iterdir()), ["runs.jsonl", "sized.yaml"])
        size("net.yaml", *hopeless)
        self.assertFalse(Path("size/sized.yaml").exists())
