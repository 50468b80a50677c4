"""A block reaches its upper node through a switch port whose whole queue is smaller than the block."""

import unittest

from harness import FaultTest, Pool
from harness.system import TIME_SCALE, run


class ShallowPort(FaultTest):
    def test_block_larger_than_the_upper_nodes_queue_is_delivered(self) -> None:
        pool = self.serving(Pool(settings={"carrier.prbs": 106, "fronthaul.mtu": 1500}))
        shape = f"root tbf rate {1000 / TIME_SCALE}mbit burst 3000 limit 6000"
        ran = run("tc", "qdisc", "add", "dev", pool.upper.host.name, *shape.split(), check=False)
        if ran.status != 0:
            raise unittest.SkipTest(f"this needs the kernel's tbf: {ran.output}")
        # Blocks of 13 kB.
        pool.site.turn(prbs=100, mcs=27, snr_db=40, load=0.01)
        acked = pool.site.metric("acked_total")
        pool.until("large blocks are acknowledged", lambda: pool.site.metric("acked_total") > acked + 25)
        pool.judge()
