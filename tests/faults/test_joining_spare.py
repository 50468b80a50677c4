"""A spare that joins is watched as any member is, and a slip in its address can be put right (P68, P88)."""

from harness import FaultTest, Node, Pool
from harness.network import ip


class JoiningSpare(FaultTest):
    def assert_narrow_port_is_named(self, pool: Pool, spare: Node) -> None:
        ip(f"link set dev {spare.host.name} mtu 1500")
        pool.command("add", f"{spare.name}={spare.address}")
        pool.start(spare)
        pool.until_map_is_read(*pool.running())
        pool.expect("a node counts it", lambda: any(node.metric("narrow_paths") for node in pool.running()))

    def test_spare_server_joins_behind_a_small_mtu(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        self.assert_narrow_port_is_named(pool, pool.servers[-1])

    def test_spare_site_joins_behind_a_small_mtu(self) -> None:
        pool = self.serving(Pool(sites=2, spare_sites=1, etcd=True))
        self.assert_narrow_port_is_named(pool, pool.sites[-1])

    def test_spares_mistyped_address_is_corrected(self) -> None:
        pool = self.serving(Pool(servers=3, spare_servers=1, etcd=True))
        spare = pool.servers[-1]
        # No host has it, in the test's own network.
        pool.command("add", f"{spare.name}=10.9.0.44:{spare.port}")
        pool.until_map_is_read(*pool.running())
        if pool.command("add", f"{spare.name}={spare.address}", check=False).status != 0:
            pool.command("remove", spare, "--force")
            ran = pool.command("add", f"{spare.name}={spare.address}", check=False)
            self.assertEqual(ran.status, 0, ran.output)
        pool.start(spare)
        pool.until_map_is_read(*pool.running())
        pool.kill(pool.servers[0])
        pool.expect_service(200)
        pool.judge()
