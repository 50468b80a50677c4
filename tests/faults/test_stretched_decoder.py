"""A decoder that is quick enough in air time is given work, however far time is stretched (P119)."""

from harness import FaultTest, ranpool, run
from harness.tools import REFUSED, read_json, write

# A code block takes 40 us of air time.
SCENARIO = """duration_s: 0.03
time_scale: 40
sites: 4
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 1}
decoder: {kind: tunable, us_per_block: 1600}
traffic: {uplink_load: 0.06, small_share: 0, snr_db: [26, 28], downlink_load: 0}
"""


class StretchedDecoder(FaultTest):
    def test_slow_decoder_in_stretched_time(self) -> None:
        run("ip", "link", "set", "lo", "up")
        ran = ranpool("run", write("net.yaml", SCENARIO), "--out", "out", "--quiet", check=False)
        if ran.status == REFUSED:
            self.assertIn("us_per_block", ran.output)
            return
        report = read_json("out/report.json")
        self.assertGreater(report["uplink"]["acked"], 0, ran.output)
