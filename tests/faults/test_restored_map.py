"""An upper node whose record of the map is restored from a backup gives up nothing that servers hold."""

from harness import FaultTest, Pool, now


class RestoredMap(FaultTest):
    def test_application_is_restored_from_before_two_spares_joined(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=2, etcd=True))
        first, joined = pool.servers[:2], pool.servers[2:]
        pool.until_synced()
        backup = pool.upper.cursors.read_bytes()
        pool.add(*joined)
        pool.start(*joined)
        pool.until_map_is_read(*pool.nodes)
        pool.drain(*first)
        pool.serve()
        pool.until_synced()
        pool.destroy(pool.upper)
        since = now()
        pool.serve()
        pool.until_spooled()
        pool.upper.cursors.write_bytes(backup)
        heal = pool.cut_from_etcd(pool.upper)
        pool.power_off(pool.site)
        pool.site.turn(load=0.3)
        pool.start(pool.site, pool.upper)
        pool.allow(0.3)
        heal()
        pool.expect_service()
        ledger = pool.settle()
        self.assertEqual(ledger.breaches(0), [])
        self.assertEqual([ack for ack in ledger.missing() if ack.time > since], [])
