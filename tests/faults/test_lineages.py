"""Of two folders that have run a node, the later one has its place, until the operator says otherwise."""

import re
import shutil
from pathlib import Path

from harness import FaultTest, Node, Pool, now, open_bug


def move(pool: Pool, old: Node) -> Node:
    """To a new host, which serves for a while."""
    if old.is_running:
        pool.until_synced()
    pool.power_off(old)
    new = pool.replace(old)
    shutil.copytree(old.folder / "lineage", new.folder / "lineage")
    pool.start(new)
    pool.expect_service(100)
    return new


class Lineages(FaultTest):
    def test_replaced_host_boots_first_after_a_power_cut(self) -> None:
        pool = self.serving(Pool())
        old = pool.upper
        new = move(pool, old)
        pool.power_off(new, *pool.servers)
        pool.network.give_address(old.host)
        old.may_exit = True
        since = now()
        pool.start(*pool.servers, old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.count("deliver", "gap", "end", since=since), 0)
        pool.network.give_address(new.host)
        pool.start(new)
        pool.expect_service()
        pool.judge()

    def test_node_moves_back_to_its_first_host_as_the_message_says(self) -> None:
        pool = self.serving(Pool(servers=2))
        old = pool.servers[0]
        pool.stop(move(pool, old))
        pool.network.give_address(old.host)
        old.may_exit = True
        pool.start(old)
        pool.expect("the old one stops", lambda: not old.is_running)
        self.assertEqual(old.reap(), 4)
        Path(re.findall(r"remove (\S+), and start", old.log())[-1]).unlink()
        old.may_exit = False
        pool.start(old)
        pool.expect_service()
        pool.judge()

    def expect_the_old_host_takes_nothing(self, pool: Pool, old: Node, *others: Node) -> None:
        pool.network.give_address(old.host)
        old.may_exit = True
        since = now()
        pool.start(old, *others)
        pool.allow(0.4)
        self.assertEqual(old.count("deliver", "gap", "end", since=since), 0)

    @open_bug("L60")
    def test_replaced_host_boots_beside_the_other_server_of_two(self) -> None:
        pool = self.serving(Pool(servers=2))
        old, (unaware, aware) = pool.upper, pool.servers
        pool.leave_blocks_waiting()
        pool.power_off(unaware)
        new = pool.replace(old)
        since = now()
        pool.start(new)
        pool.until("the replacement delivers", lambda: new.count("deliver", since=since) >= 20)
        pool.power_off(new, aware)
        self.expect_the_old_host_takes_nothing(pool, old, unaware)

    def test_replaced_host_boots_beside_a_server_that_missed_the_replacement(self) -> None:
        pool = self.serving(Pool())
        old, server = pool.upper, pool.servers[0]
        pool.until_synced()
        pool.leave_blocks_waiting()
        pool.power_off(server)
        pool.site.turn(load=0.3)
        pool.power_off(move(pool, old), *pool.servers[1:])
        self.expect_the_old_host_takes_nothing(pool, old, server)

    @open_bug("L61")
    def test_replaced_host_that_could_not_save_its_lineage_boots(self) -> None:
        pool = self.use(Pool())
        old = pool.upper
        old.host.fail_disk("lineage", writes=True, syncs=True)
        pool.start()
        pool.serve()
        pool.power_off(move(pool, old))
        pool.serve(20)
        self.expect_the_old_host_takes_nothing(pool, old)

    @open_bug("H55")
    def test_server_is_installed_anew_while_another_and_the_upper_node_are_down(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.upper, pool.servers[0])
        pool.destroy(pool.servers[1])
        pool.start(pool.servers[1])
        self.assertTrue(pool.allow_service(0.6, 10))
