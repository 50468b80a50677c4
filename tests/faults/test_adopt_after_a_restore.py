"""An `adopt` that is meant for a backup ends its users, and admits no empty ledger."""

from harness import FaultTest, HarnessError, Pool
from harness.growth import stop_all
from harness.pool import REPLACED


class AdoptAfterARestore(FaultTest):
    def test_adopt_of_a_backup_from_the_last_turn_ends_the_users(self) -> None:
        pool = Pool()
        pool.site.turn(leave=0)
        self.serving(pool)
        backup = pool.upper.ledgers.read_bytes()
        pool.serve()
        pool.stop(pool.upper)
        pool.upper.ledgers.write_bytes(backup)
        pool.adopt()
        pool.start(pool.upper)
        pool.expect("the site's users end", lambda: pool.site.count("ue_ended"))

    def test_backup_of_a_stopped_pool_and_its_store_pages(self) -> None:
        pool = self.serving(Pool(etcd=True))
        stop_all(pool)
        self.expect_a_page_for_a_backup(pool)

    def test_backup_of_a_stopped_pool_beside_an_emptied_store_pages(self) -> None:
        pool = self.serving(Pool(etcd=True))
        stop_all(pool)
        self.expect_a_page_for_a_backup(pool, is_store_emptied=True)

    def test_backup_of_a_store_with_an_accept_pages(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.power_off(pool.site, *pool.servers)
        pool.start()
        pool.until("it pages", lambda: pool.upper.metric("runs_in_doubt"))
        pool.serve(200)
        stop_all(pool)
        pool.command("accept")
        self.expect_a_page_for_a_backup(pool)

    def test_backup_of_a_store_with_an_accept_of_an_earlier_restore_pages(self) -> None:
        pool = self.serving(Pool(etcd=True))
        stop_all(pool)
        pool.power_off(*pool.nodes)
        pool.command("advance", pool.map_version())
        pool.start()
        pool.until("it pages", lambda: pool.upper.metric("runs_in_doubt"))
        pool.serve(200)
        stop_all(pool)
        pool.command("accept")
        self.expect_a_page_for_a_backup(pool)

    def expect_a_page_for_a_backup(self, pool: Pool, is_store_emptied: bool = False) -> None:
        assert pool.etcd
        backup, snapshot = pool.upper.ledgers.read_bytes(), pool.etcd.snapshot()
        pool.start()
        pool.serve()
        pool.power_off(*pool.nodes)
        pool.upper.ledgers.write_bytes(backup)
        version = pool.map_version()
        pool.etcd.restore(None if is_store_emptied else snapshot)
        pool.until("etcd answers", pool.etcd.answers)
        pool.command("advance", max(version, 1) if is_store_emptied else pool.map_version())
        pool.start()
        pool.expect("it pages", lambda: pool.upper.metric("runs_in_doubt"))
        pool.serve()
        pool.accept()
        pool.expect("the page clears", lambda: not pool.upper.metric("runs_in_doubt"))

    def test_adopt_for_a_backup_admits_no_empty_mount_though_one_was_refused_before(self) -> None:
        self.restore_and_start_unmounted(was_mounted_at_first=True)

    def test_adopt_for_a_backup_does_not_admit_the_mount_point_that_was_refused(self) -> None:
        self.restore_and_start_unmounted(was_mounted_at_first=False)

    def restore_and_start_unmounted(self, was_mounted_at_first: bool) -> None:
        pool = self.serving(Pool())
        upper, backup = pool.upper, pool.upper.ledgers.read_bytes()
        pool.serve()
        pool.stop(upper)
        upper.ledgers.unlink()
        upper.may_exit = True
        pool.start(upper)
        pool.until("it is refused as empty", lambda: not upper.is_running)
        if (status := upper.reap()) != REPLACED:
            raise HarnessError(f"{upper} ended with status {status}")
        refused = upper.ledgers.read_bytes()
        upper.ledgers.write_bytes(backup)
        # Not even `--empty` covers other storage than was refused.
        pool.adopt(empty=was_mounted_at_first)
        upper.ledgers.unlink()
        if not was_mounted_at_first:
            upper.ledgers.write_bytes(refused)
        self.assertTrue(pool.start_adopting(), "it serves from an empty ledger")
