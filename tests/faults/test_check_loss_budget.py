"""Lost packets excuse only as many slots as they can have hit (P103)."""

from harness import FaultTest, HarnessError, open_bug
from harness.tools import BROKEN, try_simulate, write

STALL = """duration_s: 0.5
sites: 4
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
events:
  - {at_s: 0.45, do: pause, node: servers, for_s: 0.04}
"""


class CheckLossBudget(FaultTest):
    def assert_no_excuse(self, event: str) -> None:
        if try_simulate(write("net.yaml", STALL)).status != BROKEN:
            raise HarnessError("the stall alone broke nothing")
        ran = try_simulate(write("net.yaml", f"{STALL}  - {event}\n"))
        self.assertEqual(ran.status, BROKEN, ran.output)

    @open_bug("V19")
    def test_loss_after_the_traffic_does_not_excuse_a_stall(self) -> None:
        self.assert_no_excuse("{at_s: 0.45, do: impair, loss: 0.003, for_s: 1}")

    @open_bug("V20")
    def test_loss_between_servers_does_not_excuse_a_stall(self) -> None:
        self.assert_no_excuse("{at_s: 0, do: impair, loss: 0.003, links: pool}")
