"""A node that cannot use its new interface ends, so that its unit restarts it (P11, P95)."""

from harness import FaultTest, Pool
from harness.network import ip

COULD_NOT_RUN = 3


class LostInterface(FaultTest):
    def test_node_on_af_packet_exits_when_its_interface_is_made_anew(self) -> None:
        pool = self.use(Pool(settings={"fronthaul.transport": "dpdk", "fronthaul.mtu": 1500}, rig=["upper"]))
        node = pool.upper
        node.options = ["--dpdk=--no-huge --no-pci -m 256 --vdev net_af_packet0,iface=eth0,qpairs=1"]
        node.may_exit = True
        pool.start(node)
        pool.until("it is up, or has ended", lambda: node.status is not None or node.metrics())
        if "this program lacks it" in node.log():
            self.skipTest("it was built without DPDK")
        self.assertIsNone(node.status)
        ip(f"link del dev {node.host.name}")
        pool.network.make_interface(node.host)
        pool.expect("it ends", lambda: node.status is not None)
        self.assertEqual(node.status, COULD_NOT_RUN)
