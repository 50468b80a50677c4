"""`size` prices the pool that will be bought, and its sized.yaml is that pool (P111)."""

import re
from pathlib import Path

from harness import FaultTest
from harness.tools import size, write

SMALL = "sites: 2\ncarriers_per_site: 1\ncarrier: {prbs: 51}\n"
QUICK = ("--runs", 2, "--seconds", 0.05)


def key_of_the_answer(key: str) -> str:
    return str(re.findall(rf"^ +{key}: (.+)$", Path("size/sized.yaml").read_text(), re.MULTILINE)[0])


class SizeCosts(FaultTest):
    def test_size_prices_udp_as_on_a_real_network(self) -> None:
        size(write("net.yaml", SMALL), *QUICK)
        self.assertEqual(key_of_the_answer("bundles"), "false", "only `ranpool run` bundles datagrams")

    def test_sized_scenario_keeps_the_charge_for_large_servers(self) -> None:
        _, answer = size(write("net.yaml", SMALL), *QUICK, "--server-cores", 24)
        charge = re.findall(r"([\d.]+) for a server of 24 cores", answer["assumed"]["servers"])
        self.assertAlmostEqual(float(key_of_the_answer("slowdown")), float((charge or [1])[0]), delta=0.01)

    def test_size_answers_for_sites_that_send_twice(self) -> None:
        _, answer = size(write("net.yaml", SMALL + "traffic: {downlink_load: 0}\n"), *QUICK)
        self.assertIn("without_multicast", answer)
        self.assertGreater(answer["without_multicast"]["fronthaul_gbps"], 1.5 * answer["fronthaul_gbps"])
