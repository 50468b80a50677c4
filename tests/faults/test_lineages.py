"""Of two folders that have run a node, the later one has its place, until the operator says otherwise."""

import re
import shutil
from pathlib import Path

from harness import FaultTest, Node, Pool, now


def move(pool: Pool, old: Node) -> Node:
    """To a new host, which serves for a while."""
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
