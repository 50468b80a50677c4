"""A trace's rows may come in any order (P125)."""

import random

from harness import FaultTest
from harness.tools import read_json, try_simulate, write

SCENARIO = """duration_s: 1
sites: 1
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 2}
traffic: {trace: trace.csv}
simulation: {phy: modelled}
"""


class TraceOrder(FaultTest):
    def delay_of(self, rows: list[tuple[int, int]]) -> float:
        lines = [f"{slot},0,0,{rnti:#x},4,10\n" for slot, rnti in rows]
        write("trace.csv", "slot,site,carrier,rnti,prbs,mcs\n" + "".join(lines))
        ran = try_simulate(write("net.yaml", SCENARIO))
        self.assertEqual(ran.status, 0, ran.output)
        return float(read_json("out/report.json")["uplink"]["delivery_us"]["p99"])

    def test_trace_with_more_rntis_than_places(self) -> None:
        dice = random.Random(1)
        # Of the 200, about ten send at once, on 64 places.
        firsts = {rnti: dice.randrange(1900) for rnti in dice.sample(range(0x1000, 0xFFEF), 200)}
        rows = sorted((first + later, rnti) for rnti, first in firsts.items() for later in range(40))
        by_slot = self.delay_of(rows)
        for name, order in {
            "by RNTI": sorted(rows, key=lambda row: row[::-1]),
            "newest first": rows[::-1],
            "shuffled": dice.sample(rows, len(rows)),
        }.items():
            with self.subTest(name):
                self.assertAlmostEqual(self.delay_of(order), by_slot, delta=by_slot / 2)
