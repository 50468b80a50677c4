"""A site that equalises many antennas, on real processes."""

from collections import Counter
from pathlib import Path

from harness import FaultTest, ranpool, run
from harness.tools import history, read_json

SCENARIO = Path(__file__).resolve().parents[2] / "scenarios" / "massive-mimo.yaml"
PRBS = 12
KILLED_IN_SLOT = 202
SMALLER = (
    f"carrier.prbs={PRBS}",
    "duration_s=0.25",
    "time_scale=30",
    "pool.cores_per_server=1",
    "traffic.uplink_load=0.17",
    "events=[{at_s: 0.101, do: kill, node: busiest, for_s: 0.05}]",
)


class MassiveMimo(FaultTest):
    def test_four_phones_share_the_prbs_of_32_antennas_through_a_kill(self) -> None:
        run("ip", "link", "set", "lo", "up")
        ran = ranpool("run", SCENARIO, *(f"--set={one}" for one in SMALLER), "--out", "out", check=False)
        print(ran.output)
        report = read_json("out/report.json")
        for promise in ("one_outcome", "two_copies", "in_order", "downlink"):
            self.assertTrue(report["promises"][promise], promise)
        self.assertEqual((report["loss"]["blocks"], report["stuck_users"]["count"]), (0, 0))
        self.assertTrue(report["drained"])
        self.assertEqual(len(report["failovers"]), 1)
        self.assertLess(report["uplink"]["first_try_bler"], 0.2)
        self.assertGreater(report["downlink"]["aired_mbps"], 0)

        passed: Counter[int] = Counter()
        for attempt in history("out", "attempt"):
            passed[attempt["slot"]] += attempt["prbs"] if attempt["end"] == "acked" else 0
        # Three phones on each PRB could not have had more.
        of_four = [slot for slot, prbs in passed.items() if prbs > 3 * PRBS]
        self.assertTrue(any(slot < KILLED_IN_SLOT for slot in of_four), "four phones pass before the kill")
        self.assertTrue(any(slot > KILLED_IN_SLOT for slot in of_four), "and after it")
