"""`size` blames what is in the way, and answers when nothing is (P111, P112)."""

from harness import FaultTest, HarnessError
from harness.tools import REFUSED, size, write

FOUR_SITES = "duration_s: 0.1\nsites: 4\ncarriers_per_site: 1\nsimulation: {phy: modelled}\n"
NARROW = "sites: 12\ncarriers_per_site: 2\ncarrier: {prbs: 51}\ntraffic: {uplink_load: 0.2}\n"


class SizeBlame(FaultTest):
    def assert_links_are_fast_enough(self, scenario: str) -> None:
        ran, answer = size(write("net.yaml", scenario), "--runs", 6, "--seconds", 0.1)
        self.assertLess(answer["fronthaul_gbps"], 10)
        self.assertEqual(ran.status, 0, "each link is faster than all the traffic")

    def test_size_with_an_event_on_a_server_that_it_does_not_need(self) -> None:
        def answer_with(server: int) -> tuple[int, int]:
            pause = f"events: [{{at_s: 0.05, do: pause, node: server-{server}, for_s: 0.00001}}]\n"
            ran, answer = size(write("net.yaml", FOUR_SITES + pause), "--runs", 4, "--server-cores", 4)
            return ran.status, answer.get("servers", 0)

        status, servers = answer_with(19)
        if status != REFUSED:
            self.assertEqual(status, 0)
            self.assertLessEqual(servers, answer_with(0)[1] + 1)

    def test_size_asks_for_no_faster_ports_than_the_traffic(self) -> None:
        self.assert_links_are_fast_enough(NARROW + "seed: 7\n")

    def test_size_leaves_a_rate_with_many_digits_alone(self) -> None:
        self.assert_links_are_fast_enough(NARROW + "seed: 1\nfronthaul: {site_gbps: 25.78125}\n")

    def test_size_does_not_blame_cores_for_its_least_servers(self) -> None:
        _, answer = size(
            write("net.yaml", "sites: 12\n"), "--runs", 2, "--seconds", 0.1, "--server-cores", 16
        )
        if answer["servers"] != 3 or answer["limits"]["pool_cores"]["least"] > 16:
            raise HarnessError("the network needs more than the least servers")
        self.assertNotEqual(answer["limits"]["pool_cores"]["by"], "cores")

    def test_size_does_not_blame_the_deadline_for_failed_first_tries(self) -> None:
        """V1356."""
        noisy = FOUR_SITES + "carrier: {prbs: 51, antennas: 2, ul_layers: 2}\n"
        noisy += "traffic: {uplink_load: 0.3}\nfronthaul: {compression: 5}\n"
        _, answer = size(write("net.yaml", noisy), "--runs", 3)
        self.assertIn("first tries failed", answer["confidence"]["failure"])
        self.assertEqual(answer["other_limits"], [])

    def test_size_that_holds_blames_no_site_for_smaller_servers(self) -> None:
        """W8506."""
        write(
            "cells.csv",
            "site,duplex,scs_khz,bandwidth_mhz,antennas,ul_layers,dl_layers,ul_prb_util,dl_prb_util\n"
            "Centre,TDD,30,100,4,2,4,20%,30%\nCentre,FDD,15,20,4,1,2,20%,30%\n"
            + "".join(f"Village {site},FDD,15,10,2,1,2,5%,10%\n" for site in range(3)),
        )
        network = write("net.yaml", "cells: cells.csv\ncarrier: {tdd: DDDSU}\n")
        _, answer = size(network, "--runs", 4, "--seconds", 0.1, "--server-cores", 16)
        self.assertTrue(answer["held"])
        self.assertEqual(answer["other_limits"], [])

    def test_size_finds_a_pool_of_slow_cores(self) -> None:
        slow = "sites: 2\ncarriers_per_site: 3\ncarrier: {antennas: 4, tdd: DDDSU}\n"
        slow += "traffic: {uplink_load: 0.05, site_skew: 0}\nsimulation: {slowdown: 2}\n"
        ran, answer = size(write("net.yaml", slow), "--runs", 2, "--seconds", 0.2)
        self.assertTrue(answer or ran.status == REFUSED, "it gives neither a size nor the cause")

    def test_size_with_a_long_heading(self) -> None:
        heading = "Примечание инженера по радиопланированию"
        write("cells.csv", f"site,bandwidth_mhz,ul_prb_util,{heading}\nA,20,5%,x\nB,20,5%,y\n")
        scenario = write("net.yaml", f"cells: cells.csv\ncells_ignore: [{heading}]\n")
        ran, answer = size(scenario, "--runs", 2, "--seconds", 0.2)
        self.assertEqual(ran.status, 0)
        self.assertTrue(answer["held"])
