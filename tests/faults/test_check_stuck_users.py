"""A run that leaves a user stuck exits with 1 (docs/reports.md)."""

from harness import FaultTest, HarnessError, ranpool
from harness.tools import BROKEN, read_json, try_simulate, write

# No block decodes at this SNR, whatever admission does, and every slot is on time.
HOPELESS = """duration_s: 0.02
sites: 1
pool: {servers: 3, cores_per_server: 2}
traffic: {snr_db: [-20, -20]}
simulation: {phy: modelled}
"""


class StuckUsers(FaultTest):
    def test_run_with_stuck_users_fails(self) -> None:
        ran = try_simulate(write("net.yaml", HOPELESS))
        if read_json("out/report.json")["stuck_users"]["count"] == 0:
            raise HarnessError("no user is stuck")
        self.assertEqual(ran.status, BROKEN, ran.output)
        self.assertEqual(ranpool("check", "out", check=False).status, BROKEN)
