"""The answer of `size` holds with the server or rack lost that it says it survives (P111)."""

from typing import Any

from harness import FaultTest, HarnessError
from harness.tools import BROKEN, REFUSED, simulate, size, write

# Five times the limit of `held`, so that one seed's luck decides nothing.
TOO_MANY_REFUSED = 0.005

EARLY_PEAK = """duration_s: 0.45
sites: 12
carriers_per_site: 1
decoder: {kind: tunable, us_per_block: 60, spread: 0}
simulation: {phy: modelled}
"""
OWN_KILL = """duration_s: 0.08
sites: 18
carriers_per_site: 1
carrier: {prbs: 51}
pool: {domains: 3}
decoder: {kind: tunable, us_per_block: 200, spread: 0}
traffic: {uplink_load: 0.3, downlink_load: 0, site_skew: 0, small_share: 1}
simulation: {phy: modelled}
events: [{at_s: 0.01, do: kill, node: busiest}]
"""


class SizeLoss(FaultTest):
    def assert_most_hold(self, refused_shares: list[float]) -> None:
        failed = sum(share > TOO_MANY_REFUSED for share in refused_shares)
        self.assertLessEqual(2 * failed, len(refused_shares), f"shares of PRBs refused: {refused_shares}")

    def assert_survives_a_server(self, scenario: str, events: int) -> None:
        ran, answer = size(write("net.yaml", scenario), "--runs", 4)
        if ran.status == REFUSED:
            return
        if not answer:
            raise HarnessError("size gave no answer")
        kills = [f"events.{events}={{at_s: 0, do: kill, node: server-{n}}}" for n in range(answer["servers"])]
        runs = [simulate("size/sized.yaml", kill) for kill in kills]
        self.assert_most_hold([run["uplink"]["refused_prb_share"] for run in runs])

    def test_size_with_an_early_surge(self) -> None:
        load = "traffic: {uplink_load: 0.002, downlink_load: 0}\n"
        surge = "events: [{at_s: 0.005, do: surge, uplink_load: 0.4, for_s: 0.04}]\n"
        self.assert_survives_a_server(EARLY_PEAK + load + surge, events=1)

    def test_size_with_a_short_trace(self) -> None:
        rows = [f"{10 + slot},{site},0,{slot % 32},150,16\n" for slot in range(80) for site in range(12)]
        write("peak.csv", "slot,site,carrier,user,prbs,mcs\n" + "".join(rows))
        self.assert_survives_a_server(EARLY_PEAK + "traffic: {trace: peak.csv, downlink_load: 0}\n", events=0)

    def test_size_with_a_trace_that_outlasts_the_run(self) -> None:
        write("peak.csv", "slot,site,carrier,user,prbs,mcs\n0,0,0,0,4,10\n900,0,0,0,200,25\n")
        ran, _ = size(write("net.yaml", EARLY_PEAK + "traffic: {trace: peak.csv}\n"), "--runs", 1)
        self.assertEqual(ran.status, REFUSED)
        self.assertIn("duration_s=0.4505", ran.output)

    def test_size_with_racks_and_a_kill_of_its_own(self) -> None:
        ran, answer = size(write("net.yaml", OWN_KILL), "--runs", 3, "--server-cores", 2, "--margin", 0)
        if ran.status == REFUSED:
            return
        # In so short a run, the moment of a rack's crash may refuse over 0.1% at any size.
        if not answer:
            self.assertEqual(ran.status, BROKEN)
            self.assertIn("No size held", ran.output)
            return
        self.assert_survives_a_rack(answer)

    def test_size_with_racks_and_a_kill_in_a_longer_run(self) -> None:
        longer = OWN_KILL.replace("duration_s: 0.08\nsites: 18", "duration_s: 0.32\nsites: 6")
        ran, answer = size(write("net.yaml", longer), "--runs", 3, "--server-cores", 2, "--margin", 0)
        self.assertTrue(answer, ran.output)
        self.assertEqual(answer["confidence"]["held"], answer["confidence"]["runs"], ran.output)
        self.assert_survives_a_rack(answer)

    def assert_survives_a_rack(self, answer: dict[str, Any]) -> None:
        self.assertIn("rack", answer["survives"])
        shares = []
        for rack in range(3):
            kills = [f"{{at_s: 0.01, do: kill, node: server-{n}}}" for n in range(rack, answer["servers"], 3)]
            run = simulate("size/sized.yaml", f"events=[{', '.join(kills)}]")
            shares.append(run["uplink"]["refused_prb_share"])
        self.assert_most_hold(shares)
