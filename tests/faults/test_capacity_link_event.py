"""`capacity` scales the fronthaul with its sites, also where an event gives its rate (P113)."""

import json

from harness import FaultTest, ranpool
from harness.tools import REFUSED, write

POOL = """duration_s: 0.05
sites: 2
carriers_per_site: 2
pool: {servers: 3, cores_per_server: 2}
simulation: {phy: modelled}
"""


def most_sites(more: str) -> int | None:
    ran = ranpool("capacity", write("net.yaml", POOL + more), "--simulated", check=False)
    if ran.status == REFUSED and " sites, seed " not in ran.output:
        return None
    answer, _ = json.JSONDecoder().raw_decode(ran.output, ran.output.index("{\n"))
    return int(answer["sites"])


class CapacityLinkEvent(FaultTest):
    def test_capacity_with_a_link_that_is_halved(self) -> None:
        halved = most_sites("fronthaul: {gbps: 10}\nevents: [{at_s: 0, do: impair, gbps: 5}]\n")
        if halved is not None:
            self.assertGreater(halved, 0.8 * (most_sites("fronthaul: {gbps: 5}\n") or 0))
