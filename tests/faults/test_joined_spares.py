"""A spare that has joined is a member like the first ones (P88, P94)."""

from harness import FaultTest, Node, Pool
from test_growth import add_room_for_a_site


class JoinedSpares(FaultTest):
    def with_a_joined_spare(self) -> tuple[Pool, Node]:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        spare = pool.servers[-1]
        pool.add(spare)
        pool.start(spare)
        pool.until_map_is_read(*pool.nodes)
        return pool, spare

    def test_grown_pool_starts_after_a_spare_has_joined(self) -> None:
        pool, _ = self.with_a_joined_spare()
        pool.drain(pool.site)
        pool.stop(*pool.nodes)
        pool.power_off(*pool.nodes)
        assert pool.etcd
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        add_room_for_a_site(pool)
        pool.start()
        pool.expect_service()

    def test_removed_spare_is_not_expected_to_answer(self) -> None:
        pool, spare = self.with_a_joined_spare()
        pool.drain(spare)
        pool.command("remove", spare)
        pool.stop(spare)
        # RanpoolNodeDown leaves out those that this names.
        pool.expect("a node names it", lambda: any(node.metrics().get("spare") for node in pool.running()))

    def test_joined_spare_restarts_while_the_map_is_away(self) -> None:
        pool, spare = self.with_a_joined_spare()
        assert pool.etcd
        pool.etcd.stop()
        pool.kill(spare, *pool.servers[:2])
        pool.start(spare)
        pool.expect_service(200)
