"""Lateness is excused by the faults that can have caused it, and by no others (P103)."""

from harness import FaultTest, HarnessError, ranpool
from harness.tools import BROKEN, simulate, write

STALL = """duration_s: 1
sites: 4
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0, do: impair, loss: 0.000001}
  - {at_s: 0.1, do: impair, loss: 0.05, for_s: 0.001}
  - {at_s: 0.5, do: pause, node: servers, for_s: 0.1}
"""


class CheckExcuses(FaultTest):
    def test_brief_loss_does_not_excuse_a_later_stall(self) -> None:
        uplink = simulate(write("net.yaml", STALL))["uplink"]
        if uplink["slots_admitted"] - uplink["slots_on_time"] < 1000:
            raise HarnessError("the stall made few slots late")
        self.assertEqual(ranpool("check", "out", check=False).status, BROKEN)
