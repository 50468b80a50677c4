"""Lost packets excuse only the slots that they hit (P103)."""

from pathlib import Path

from harness import FaultTest, HarnessError, ranpool
from harness.tools import BROKEN, REFUSED, read_json, try_simulate, write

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

    def test_loss_after_the_traffic_does_not_excuse_a_stall(self) -> None:
        self.assert_no_excuse("{at_s: 0.45, do: impair, loss: 0.003, for_s: 1}")

    def test_loss_between_servers_does_not_excuse_a_stall(self) -> None:
        self.assert_no_excuse("{at_s: 0, do: impair, loss: 0.003, links: pool}")

    def test_loss_that_makes_slots_late_does_not_excuse_a_short_stall(self) -> None:
        loss = "{at_s: 0, do: impair, loss: 0.03, links: all}"
        self.assertEqual(try_simulate(write("net.yaml", STALL), f"events=[{loss}]").status, 0)
        self.assertFalse(read_json("out/report.json")["promises"]["on_time"])
        ran = try_simulate("net.yaml", "events.0.for_s=0.005", f"events.1={loss}")
        self.assertEqual(ran.status, BROKEN, ran.output)

    def test_heavy_loss_between_servers_excuses_what_it_makes_late(self) -> None:
        for share in 0.45, 0.9:
            loss = f"{{at_s: 0.05, do: impair, loss: {share}, links: pool}}"
            ran = try_simulate(write("net.yaml", STALL), "duration_s=0.2", f"events=[{loss}]")
            self.assertEqual(ran.status, 0, ran.output)
            self.assertFalse(read_json("out/report.json")["promises"]["on_time"])

    def test_stall_is_not_excused_once_the_switchs_history_is_gone(self) -> None:
        loss = "  - {at_s: 0, do: impair, loss: 0.03, links: all}\n"
        if try_simulate(write("net.yaml", STALL + loss), "events.0.for_s=0.005").status != BROKEN:
            raise HarnessError("the stall was excused from the start")
        Path("out/history/switch").unlink()
        ran = ranpool("check", "out", check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn("history/switch is missing", ran.output)
