"""A report's figures mean what a reader takes them for."""

import re

from harness import FaultTest, ranpool, run
from harness.tools import read_json, try_simulate, write

TDD = """duration_s: 0.2
cells: cells.csv
carrier: {tdd: DDDSU}
pool: {servers: 3, cores_per_server: 4}
traffic: {small_share: 1}
simulation: {phy: modelled}
"""
PAUSE = """duration_s: 2.2
time_scale: 4
sites: 1
carriers_per_site: 8
pool: {servers: 3, cores_per_server: 1}
traffic: {uplink_load: 0, downlink_load: 0.5}
"""


def line_of(summary: str, label: str) -> str:
    return next(line for line in summary.splitlines() if line.startswith(label))


def numbers_in(text: str) -> list[float]:
    return [float(number) for number in re.findall(r"\d+(?:\.\d+)?", text)]


class ReportFigures(FaultTest):
    def summary_under_tdd(self) -> str:
        write("cells.csv", "site,bandwidth_mhz,ul_prb_util,dl_prb_util\nA,100,25%,1%\nB,100,25%,1%\n")
        return try_simulate(write("net.yaml", TDD)).output

    def test_tdd_load_is_given_as_the_sheet_gives_it(self) -> None:
        line = line_of(self.summary_under_tdd(), "Load")
        self.assertTrue(any(22 < number < 28 for number in numbers_in(line)), line)

    def test_tdd_link_rate_is_that_of_the_uplink_slots(self) -> None:
        line = line_of(self.summary_under_tdd(), "Fronthaul")
        sent = read_json("out/run.json")["fronthaul"]["uplink_bytes"]
        # One slot in five has uplink.
        gbps = 8 * sent / (0.2 / 5) / 1e9
        self.assertTrue(any(0.8 * gbps < number < 1.2 * gbps for number in numbers_in(line)), (line, gbps))

    def test_paused_node_is_not_busy(self) -> None:
        run("ip", "link", "set", "lo", "up")
        # One of them must come in the middle of a turn.
        pauses = [f"  - {{at_s: {n / 14}, do: pause, node: upper-0, for_s: 0.06}}\n" for n in range(1, 30)]
        ranpool("run", write("net.yaml", PAUSE + "events:\n" + "".join(pauses)), "--out", "out", check=False)
        busiest = read_json("out/report.json")["rig_busiest"]
        self.assertFalse("upper" in busiest["thread"] and busiest["busy_share"] >= 0.9, busiest)
