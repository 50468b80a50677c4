"""A server keeps little for the sites that it does not serve, or `kestrel-x10` would not fit a machine."""

import resource

from harness import FaultTest
from harness.tools import simulate, write

SITES = 600
NETWORK = f"""duration_s: 0.001
sites: {SITES}
carriers_per_site: 1
carrier: {{users: 1}}
pool: {{cores_per_server: 1, uppers: 1}}
"""


def peak_kb(servers: int) -> int:
    """Of the largest simulation so far."""
    simulate(write("net.yaml", NETWORK), f"pool.servers={servers}")
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss


class SimulatedMemory(FaultTest):
    def test_further_servers_take_little_memory_for_each_site(self) -> None:
        few, many = peak_kb(25), peak_kb(100)
        # An outbox for each site would be a page.
        self.assertLess((many - few) / (75 * SITES), 3)
