"""A site's memory is out of date once another start has served, though nobody has touched its files."""

from harness import FaultTest, Node, Pool, now
from test_restored_map import restore


def move(pool: Pool) -> Node:
    """Returns the site on its first host, which keeps its memory."""
    first = pool.site
    pool.stop(first)
    pool.unplug(first)
    pool.replace(first)
    return first


def move_back(pool: Pool, first: Node) -> None:
    pool.stop(pool.site)
    pool.unplug(pool.site)
    pool.plug(first)
    pool.network.give_address(first.host)
    pool.sites[0] = pool.site = first
    (first.folder / f"{first.name}.id").unlink()


class SiteMovesBack(FaultTest):
    def test_site_moves_back_before_its_second_hosts_blocks_are_delivered(self) -> None:
        pool = self.serving(Pool(servers=4))
        holders, others = pool.servers[:2], pool.servers[2:]
        pool.quiet()
        pool.settle()
        first = move(pool)
        second = pool.site
        pool.start(second)
        pool.until("it joins", lambda: second.count("ue_ended") >= 4 and not second.metric("joining"))
        pool.until_synced()
        pool.kill(*others)
        pool.stop(pool.upper)
        second.turn(load=0.3)
        pool.serve()
        pool.until_spooled()
        move_back(pool, first)
        pool.kill(*holders)
        first.turn(load=0.3)
        pool.start(*others, pool.upper, first)
        pool.expect_service(100)
        pool.start()
        pool.judge(may_alarm=True, may_be_late=True)

    def test_site_moves_back_and_its_application_is_restored(self) -> None:
        pool, restored = self.roll_a_move_back(keeps_ues=1)
        self.assertGreater(pool.upper.count("gap", since=restored), 0, "the restore lost blocks in silence")
        pool.judge(named_loss_from=0)

    def test_site_moves_back_without_its_ues_and_its_application_is_restored(self) -> None:
        pool, restored = self.roll_a_move_back(keeps_ues=0)
        # Its new users take the generation of those that the restore lost, so only the page tells of them.
        self.assertEqual(pool.upper.metric("ledgers_behind"), 1)
        pool.quiet()
        pool.expect(
            "the later blocks come", lambda: all(ack.time < restored for ack in pool.ledger().missing())
        )
        self.assertEqual(pool.ledger().breaches(excused_before=restored), [])

    def roll_a_move_back(self, keeps_ues: int) -> tuple[Pool, float]:
        pool = self.serving(Pool())
        first = move(pool)
        pool.until_synced()
        backup = pool.upper.ledgers.read_bytes()
        pool.start(pool.site)
        pool.serve(300)
        move_back(pool, first)
        pool.until_synced()
        pool.stop(pool.upper)
        restore(pool, backup)
        first.turn(keeps_ues=keeps_ues)
        restored = now()
        pool.start(pool.upper, first)
        pool.expect_service(100)
        first.turn(leave=0.002)
        pool.serve(300)
        return pool, restored
