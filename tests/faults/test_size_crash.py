"""An answer of `size` holds through the moment of a crash in a quiet hour (P132)."""

from harness import FaultTest
from harness.tools import simulate, write

CELLS = """site,duplex,scs_khz,bandwidth_mhz,antennas,ul_layers,dl_layers,fibre_km,ul_prb_util,dl_prb_util
S0,TDD,30,20,4,2,2,15,0.07,0.249
S1,FDD,15,20,4,2,2,20,0.281,0.053
"""
# The size that a search with 60 runs gave for the whole day of these cells, which takes minutes.
ANSWER = """seed: 710721
duration_s: 1
cells: cells.csv
carrier: {tdd: DDDDDDDSUU}
pool: {servers: 4, cores_per_server: 2, uppers: 1}
fronthaul: {gbps: 6.46}
simulation: {phy: modelled, bundles: false}
events: [{at_s: 0.1, do: kill, node: busiest}]
"""


class SizeCrash(FaultTest):
    def test_sized_link_carries_a_quiet_hour_through_a_crash(self) -> None:
        write("cells.csv", CELLS)
        self.assertEqual(simulate(write("net.yaml", ANSWER))["not_held_because"], [])
