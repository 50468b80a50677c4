"""A ledger forgets no block, however often its site restarts."""

import shutil
from functools import partial

from harness import FaultTest, Pool
from harness.system import ROOT


def reboot_site(pool: Pool) -> None:
    pool.power_off(pool.site)
    pool.start(pool.site)
    pool.serve(5)


class GrowingLedger(FaultTest):
    def test_old_spool_repeats_nothing_after_many_reboots_of_a_big_site(self) -> None:
        places, reboots = 4096, 20
        pool = self.use(Pool(settings={"carriers_per_site": 4, "carrier.users": places // 4}))
        pool.upper.turn(shared=ROOT / "shared", downlink=0)
        pool.site.turn(load=0.002)
        pool.start()
        pool.serve(5)
        pool.leave_blocks_waiting()
        server = max(pool.servers, key=lambda server: server.metric("spooled_blocks_total"))
        shutil.copytree(server.spool, ROOT / "old-spool")
        pool.start()
        pool.settle()
        pool.site.turn(load=0.002)

        def have_ended(users: int) -> bool:
            return pool.upper.metric("users_ended_total") >= users

        for count in range(1, reboots + 1):
            reboot_site(pool)
            pool.until("the users end", partial(have_ended, count * places))
        pool.kill(server)
        shutil.copytree(ROOT / "old-spool", server.spool, dirs_exist_ok=True)
        pool.start(server)
        pool.until("it offers its spool", lambda: server.metric("spool_restored_blocks_total"))
        pool.quiet()
        pool.expect("its spool is confirmed", lambda: server.metric("held_blocks") == 0)
        pool.judge()
        # Idle places keep their two entries. A block can cost one, and its user's vacancy and end.
        self.assertLess(pool.upper.metric("ledger_entries"), 2 * places + 3 * pool.site.count("plan") + 64)

    def test_full_ledger_warns_and_then_stops_its_node_and_loses_nothing(self) -> None:
        pool = self.use(Pool())
        upper = pool.upper
        upper.turn(most_entries=80)
        pool.start()
        pool.serve()
        self.assertEqual(upper.metric("ledgers_half_full"), 0)
        while upper.metric("ledger_entries") <= 40:
            reboot_site(pool)
        self.assertEqual(upper.metric("ledgers_half_full"), 1)

        # Each block in doubt takes an entry.
        pool.kill(upper)
        pool.serve(100)
        pool.power_off(pool.site)
        upper.may_exit = True
        pool.start()
        pool.expect("the upper node stops", lambda: not upper.is_running)
        self.assertNotEqual(upper.reap(), 0)
        self.assertIn("site-0's ledger has filled the application's most_entries, which is 80", upper.log())

        upper.may_exit = False
        upper.turn(most_entries=1000)
        pool.start()
        pool.expect_service()
        pool.judge()
        self.assertEqual(upper.metric("ledgers_half_full"), 0)
