"""A refusal is early, or else the slot counts as late (P5, P42)."""

from harness import FaultTest, HarnessError
from harness.tools import history, simulate, write

SLOT_US = 500
# The servers wake in time to refuse plans whose slots are over.
STALLS = """duration_s: 0.03
sites: 4
pool: {servers: 3, cores_per_server: 1}
traffic: {uplink_load: 0.3}
simulation: {phy: modelled}
events:
  - {at_s: 0.0101, do: pause, node: servers, for_s: 0.0017}
  - {at_s: 0.0201, do: pause, node: servers, for_s: 0.0024}
"""


class LateRefusal(FaultTest):
    def test_no_refusal_comes_after_its_slot(self) -> None:
        simulate(write("net.yaml", STALLS))
        refusals = [attempt for attempt in history("out", "attempt") if attempt["end"] == "refused"]
        if not refusals:
            raise HarnessError("nothing was refused")
        late = [one for one in refusals if one["t_us"] > (one["slot"] + 1) * SLOT_US]
        self.assertEqual(len(late), 0, late[:1])
